#include "protocol/clock_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>

namespace ranpool::protocol {
namespace {

using node::AirClock;
using node::Counter;

// There are many sites, and nothing waits for what they find.
constexpr Nanos kSitePeriod = millis(500);
// But after a step, a site asks as often as a server for a while.
constexpr int kUneasyRounds = 25;
// Bounds further apart than the fibre and this explain say too little to act on or to report.
constexpr Nanos kMostQueueing = micros(400);
// A site's first witnesses are among the servers that it would choose.
constexpr std::size_t kLikelyServers = 6;
// With fewer, one wrong host would decide. But the last server alive may have blocks to give up.
constexpr std::size_t kLeastHosts = 3;

// A server stands still to go back. For the word of so few sites it does so in strides, and works in between.
// From further away that would take too long.
constexpr Nanos kStride = millis(2);
constexpr Nanos kBetweenStrides = millis(4);
// An offset has lasted a round if it changed by less than this share, as a far one does in the fastest slew.
constexpr Nanos kDriftingShare = 8;
// Of an upper node's sites, in each round.
constexpr std::size_t kCalledPerRound = 4;

// After so many rounds, servers that are far behind a site will not come to it.
constexpr int kRoundsUntilOutvoted = 10;

// Servers get so many rounds to find a site that has kept the time, before another site starts a new one.
constexpr int kRoundsForTheLastClock = 16;

// A host whose clock says 1970 is further out than a pong can tell.
constexpr Nanos kMostLead = kNever / 2 - kSitePeriod;

bool is_near(Nanos difference) { return std::abs(difference) <= ClockCheck::kNear; }

// Of the values but kNever, if there are `least`. The lower, since a clock can always go forward later.
template <std::size_t Size>
std::optional<Nanos> lower_median(std::array<Nanos, Size> values, std::size_t least) {
  std::ranges::sort(values);
  const std::size_t count = Size - std::ranges::count(values, kNever);
  return count < least ? std::nullopt : std::optional(values.at((count - 1) / 2));
}

std::vector<NodeId> peers_of(const Settings& settings, NodeId self) {
  if (self.kind() == NodeKind::kSite) return Placement(settings).ranking(self.index());
  std::vector<NodeId> sites;
  for (int site = 0; site < settings.sites; ++site) {
    if (self.kind() == NodeKind::kServer || settings.upper_of_site(site) == self.index())
      sites.push_back(NodeId::site(site));
  }
  // So that servers do not all ask the same few.
  if (!sites.empty())
    std::rotate(sites.begin(), sites.begin() + self.index() % std::ssize(sites), sites.end());
  return sites;
}

}  // namespace

ClockCheck::ClockCheck(Context& context, bool may_serve_any)
    : context_(context),
      is_site_(context.self.kind() == NodeKind::kSite),
      peers_(peers_of(context.settings, context.self)),
      own_peers_(peers_.size()),
      outbox_(context, NodeId::site(0)),
      wait_ticks_(slot_at(2 * context.settings.fibre_delay + kMostQueueing) + 2),
      // Nodes that start together spread their rounds.
      ticks_(static_cast<Slot>(phase_of(context.self.index() + 1) *
                               static_cast<double>(slot_at(is_site_ ? kSitePeriod : kPeriod)))) {
  outbox_.set_shard(0);
  // Far apart, since neighbours may share a source of time.
  const std::size_t among = is_site_ ? std::min(peers_.size(), kLikelyServers) : peers_.size();
  const std::size_t count = std::min(kWitnesses, among);
  for (std::size_t index = 0; index < count; ++index) witnesses_.push_back({peers_[index * among / count]});
  if (may_serve_any || own_peers_ == 0) add_other_sites();
}

void ClockCheck::add_other_sites() {
  for (int site = 0; site < context_.settings.sites; ++site) {
    if (context_.settings.upper_of_site(site) != context_.self.index()) peers_.push_back(NodeId::site(site));
  }
  while (own_peers_ == 0 && witnesses_.size() < std::min(kWitnesses, peers_.size()))
    witnesses_.push_back({peers_[witnesses_.size()]});
}

void ClockCheck::grow(bool may_serve_any) {
  peers_ = peers_of(context_.settings, context_.self);
  own_peers_ = peers_.size();
  for (const NodeId peer : peers_) {
    if (witnesses_.size() < kWitnesses && std::ranges::count(witnesses_, peer, &Witness::id) == 0)
      witnesses_.push_back({.id = peer, .rounds_silent = kRoundsUntilAbsent});
  }
  if (may_serve_any || own_peers_ == 0) add_other_sites();
}

bool ClockCheck::is_set() const { return AirClock::is_set(context_.now); }

Nanos ClockCheck::latest_time() const {
  // In this order, since reading the time is what notices a step.
  const Nanos now =
      context_.now + context_.host.time_in_turn() + (context_.now == stepped_at_ ? stepped_by_ : 0);
  const Nanos unseen = host_lead_ == kNever ? 0 : context_.host.host_clock_lead() - host_lead_;
  return now + std::max<Nanos>(maybe_paused_ + unseen, 0);
}

Slot ClockCheck::period() const {
  const bool at_ease =
      is_site_ && uneasy_rounds_ == 0 && host_lead_ <= kNear && !stranger_ && maybe_paused_ == 0;
  return std::max(slot_at(at_ease ? kSitePeriod : kPeriod), wait_ticks_ + 1);
}

template <typename Entry>
void ClockCheck::send(NodeId to, const Entry& entry) {
  outbox_.readdress(to);
  outbox_.add(entry);
  outbox_.flush();
}

void ClockCheck::tick() {
  // A site that stands still for the pool waits for its time too.
  context_.counters.set(Counter::clock_unset, is_set() && rounds_far_ahead_ < kRoundsUntilOutvoted ? 0 : 1);
  if (maybe_paused_ > 0 && ticks_ + 1 >= wait_ticks_ && asked_ != kNever) rule_out_pause();
  const bool has_stepped = !is_asking_about_pause() && watch_host();
  ++ticks_;
  if (has_stepped) return;
  if (!is_set()) {
    if (has_taken_time_ || (asked_ != kNever && ticks_ < wait_ticks_)) return;
    ++rounds_unset_;
    if (std::ranges::any_of(witnesses_, &Witness::has_answered)) ++rounds_answered_;
    if (!take_the_time()) ask();
  } else if (ticks_ >= period()) {
    ask();
  } else if (ticks_ == wait_ticks_ && asked_ != kNever && !return_to_host()) {
    follow_majority();
  }
}

void ClockCheck::ask() {
  for (Witness& witness : witnesses_) {
    NodeId id = witness.id;
    // One that was silent, or had nothing to tell, gives its place to the next.
    if (asked_ != kNever && !witness.is_set && !(is_site_ && witness.has_answered())) {
      const NodeId next = peers_[next_peer_++ % peers_.size()];
      if (std::ranges::count(witnesses_, next, &Witness::id) == 0) id = next;
    }
    witness = {.id = id,
               .rounds_silent = witness.is_set ? 0 : std::min(witness.rounds_silent + 1, kRoundsUntilAbsent)};
    send(id, Ping{context_.now});
  }
  // It may be the only node that a power cut has spared.
  if (is_site_ && !is_set())
    stranger_ = NodeId::upper(context_.settings.upper_of_site(context_.self.index()));
  for (const NodeId id : {std::exchange(stranger_, {}), std::exchange(strange_site_, {})}) {
    if (id && std::ranges::count(witnesses_, id, &Witness::id) == 0) send(id, Ping{context_.now});
  }
  second_ = {next_second_ ? next_second_ : second_.id};
  if (std::exchange(next_second_, {})) send(second_.id, Ping{context_.now});
  if (context_.self.kind() == NodeKind::kUpper) call_other_sites();
  asked_ = witnesses_.empty() ? kNever : context_.now;
  ticks_ = 0;
  uneasy_rounds_ = std::max(uneasy_rounds_ - 1, 0);
}

// A site whose host says that slot 0 is still to come sleeps until it hears the pool, and may have no other
// reason to. The ping is of no round, so its answer counts for nothing.
void ClockCheck::call_other_sites() {
  for (std::size_t count = 0; count < std::min(kCalledPerRound, own_peers_) && is_set(); ++count) {
    const NodeId site = peers_[next_called_++ % own_peers_];
    if (std::ranges::count(witnesses_, site, &Witness::id) == 0) send(site, Ping{});
  }
}

bool ClockCheck::on_datagram(const node::Datagram& datagram) {
  const NodeId from = datagram.envelope.from;
  overhear(datagram);
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Ping::kType) {
      // One to a datagram, so that an answer is never much larger than its question.
      return payload.size() == wire_size<Ping>() && for_each_entry<Ping>(payload, [&](const Ping& ping) {
               send(from, Pong{ping.asked, datagram.arrived, datagram.envelope.boot,
                               std::clamp(advised_lead(), -kMostLead, kMostLead), rounds_hosts_agreed_ > 0});
             });
    }
    return type == Pong::kType &&
           for_each_entry<Pong>(payload, [&](const Pong& pong) { on_pong(datagram, pong); });
  });
}

void ClockCheck::on_pong(const node::Datagram& datagram, const Pong& pong) {
  if (has_no_say(datagram.envelope.from) || pong.asker != context_.boot ||
      !is_plausible(slot_at(pong.arrived)) || !is_plausible(slot_at(pong.asked)) ||
      !is_plausible(slot_at(pong.host_lead))) {
    return;
  }
  const Witness answer{datagram.envelope.from, datagram.envelope.sent - datagram.arrived,
                       pong.arrived - pong.asked, AirClock::is_set(pong.arrived), pong};
  // A replay, or a clock that jumped in between.
  if (!is_near(answer.doubt())) return;
  // A node that has no time takes the answers to earlier rounds too, or a slow path would never give it one.
  if (asked_ == kNever || (is_set() && pong.asked != asked_)) return;
  const bool is_from_site = answer.id.kind() == NodeKind::kSite;
  if (is_site_ || is_from_site) {
    note(answer);
  } else if (!is_set() && answer.is_set) {
    office_lead_ = answer.lead();
  } else if (answer.is_set && answer.id == second_.id) {
    second_ = answer;
  }
  if (!is_set()) {
    if (std::ranges::all_of(witnesses_, &Witness::is_set)) take_the_time();
  } else if (answer.most > kFar && !context_.planted(PlantedBug::kIgnoreSiteBoot) &&
             (!is_from_site || is_upheld(answer.lead()))) {
    join(answer.lead());
  }
}

void ClockCheck::note(const Witness& answer) {
  auto witness = std::ranges::find(witnesses_, answer.id, &Witness::id);
  if (witness != witnesses_.end()) {
    if (witness->has_answered() && witness->doubt() <= answer.doubt()) return;
  } else if (!is_set() && (answer.is_set || answer.id.kind() != NodeKind::kUpper)) {
    witness = std::ranges::find(witnesses_, false, [&](const Witness& one) {
      return answer.is_set ? one.is_set : one.has_answered();
    });
  }
  if (witness != witnesses_.end()) *witness = answer;
}

// A step drops the round, so further ones wait until it has been acted on, or frequent ones would let none
// finish. They count in `latest_time` meanwhile, and this round does not rule them out.
bool ClockCheck::is_asking_about_pause() const {
  const bool may_be_behind = maybe_paused_ > 0 || (is_set() && host_lead_ != kNever && host_lead_ > kNear);
  return may_be_behind && (asked_ == kNever ? ticks_ + 1 >= period() : ticks_ < wait_ticks_);
}

// Any that is ahead decides, since the others may have been paused too.
void ClockCheck::rule_out_pause() {
  const auto is_ahead = [](const Witness& one) { return one.is_set && one.least > kNear / 2; };
  if (std::ranges::any_of(witnesses_, &Witness::is_set) && std::ranges::none_of(witnesses_, is_ahead))
    maybe_paused_ = 0;
}

bool ClockCheck::watch_host() {
  const Nanos lead = context_.host.host_clock_lead();
  const Nanos before = std::exchange(host_lead_, lead);
  if (lead == before) return false;
  if (before != kNever) {
    context_.count(Counter::clock_steps);
    context_.counters.set(Counter::clock_step_ns, lead - before);
    uneasy_rounds_ = kUneasyRounds;
  }
  if (context_.planted(PlantedBug::kIgnoreSiteBoot)) {
    context_.host.step_clock(std::exchange(host_lead_, 0));
    asked_ = kNever;
    return true;
  }
  if (!is_set()) return false;
  context_.counters.set(Counter::clock_correction_ns, -lead);
  // What an earlier life added to be at its sites' time still holds.
  if (before == kNever) return is_site_ && is_near(lead) && step(lead);
  if (is_site_) maybe_paused_ = std::max<Nanos>(maybe_paused_ + lead - before, 0);
  // After a leap second the host's clock still gives the slots their phase.
  const bool follows = is_near(lead) ? step(lead) : is_near(lead - before) && step(lead - before);
  if (maybe_paused_ > 0 && lead > before) {
    // The answers so far may be from before the pause.
    asked_ = kNever;
    ticks_ = slot_at(kPeriod);
  }
  return follows;
}

template <typename Value>
std::optional<Nanos> ClockCheck::median_of_set(Value value) const {
  std::array<Nanos, kWitnesses> leads{};
  leads.fill(kNever);
  std::ranges::transform(witnesses_, leads.begin(),
                         [&](const Witness& one) { return one.is_set ? std::invoke(value, one) : kNever; });
  return lower_median(leads, 1);
}

Nanos ClockCheck::advised_lead() {
  const Nanos of_host = context_.host.host_clock_lead();
  if (is_set() || !saved_) return of_host;
  unset_since_ = std::min(unset_since_, context_.now);
  // No further than needed, since it may be the host that was wrong, and has been mended.
  return std::clamp(saved_->until - unset_since_, of_host, of_host + std::max<Nanos>(saved_->lead, 0));
}

std::optional<Nanos> ClockCheck::lead_by_sites() {
  if (const auto median = median_of_set(&Witness::lead); median && is_upheld(*median)) return median;
  if (office_lead_) return office_lead_;
  // Of two sites that differ, the later may be the right one.
  for (const Witness& one : witnesses_) {
    if (one.is_set && is_upheld(one.lead())) return one.lead();
  }
  if (rounds_answered_ < kRoundsUntilAbsent) return std::nullopt;
  // The last site that runs may be all that knows the pool's time.
  const Nanos saved = saved_ ? saved_->lead : 0;
  std::optional<Nanos> latest;
  for (const Witness& one : witnesses_) {
    if (!saved_ || !one.is_set) continue;
    const Nanos over_host = one.lead() - host_lead_;
    if (is_near(over_host - std::clamp(over_host, std::min<Nanos>(saved, 0), std::max<Nanos>(saved, 0))))
      latest = std::max(latest.value_or(kLongAgo), one.lead());
  }
  if (latest || !has_long_been_unset()) return latest;
  // Nothing backs its clock, but its host can still second this one.
  const auto seconds_host = [&](const Witness& one) {
    return one.is_set && is_near(one.host_lead() - host_lead_);
  };
  return std::ranges::any_of(witnesses_, seconds_host) ? std::optional(advised_lead()) : std::nullopt;
}

std::optional<Nanos> ClockCheck::lead_by_hosts() {
  if (saved_ && rounds_answered_ < kRoundsForTheLastClock) return std::nullopt;
  std::array<Nanos, kWitnesses + 1> hosts{};
  hosts.fill(kNever);
  hosts.back() = advised_lead();
  std::ranges::transform(witnesses_, hosts.begin(),
                         [](const Witness& one) { return one.has_answered() ? one.host_lead() : kNever; });
  // A time that far before slot 0 would leave the clock unset.
  std::ranges::replace_if(
      hosts, [&](Nanos host) { return !AirClock::is_set(context_.now + host); }, kNever);
  return lower_median(hosts, has_long_been_unset() ? 2 : kLeastHosts);
}

bool ClockCheck::take_the_time() {
  std::optional<Nanos> lead = is_site_ ? median_of_set(&Witness::lead) : lead_by_sites();
  if (is_site_ && !lead) lead = lead_by_hosts();
  if (!lead) return false;
  // The others may have stopped sooner. If they do not follow, it stands still, and airs no slot twice.
  if (const Nanos own = advised_lead(); is_site_ && own > host_lead_ && saved_ && own > *lead + kNear)
    lead = own;
  if (!is_near(*lead - host_lead_)) context_.count(Counter::clock_moves);
  has_taken_time_ = join(*lead);
  return true;
}

bool ClockCheck::join(Nanos lead) {
  // The host may be a little out, and the next round's pings spread the news.
  ticks_ = slot_at(kPeriod);
  return step(is_near(lead - host_lead_) ? host_lead_ : lead);
}

std::size_t ClockCheck::voters() const { return std::ranges::count_if(witnesses_, &Witness::has_vote); }

// A server vouches for its sites' hosts, so a site's majority stands for most hosts of both kinds.
bool ClockCheck::hosts_agree() const {
  const auto agrees = [&](const Witness& witness) {
    return witness.is_set && is_near(witness.host_lead() - host_lead_) &&
           (!is_site_ || witness.said.hosts_agree);
  };
  const std::size_t agreeing = std::ranges::count_if(witnesses_, agrees);
  return 2 * agreeing > voters() && (!is_site_ || agreeing + 1 >= kLeastHosts);
}

// Most sites must show that time, by their clocks or, if this node's host shows it too, by their hosts'. One
// site makes a majority only together with that host.
bool ClockCheck::is_upheld(Nanos lead) const {
  if (is_site_) return true;
  const bool by_own_host = is_near(lead - host_lead_);
  const auto shows_it = [&](const Witness& one) { return one.is_set && is_near(one.lead() - lead); };
  const auto support = std::ranges::count_if(witnesses_, [&](const Witness& one) {
    return shows_it(one) || (by_own_host && one.has_answered() && is_near(one.host_lead() - lead));
  });
  const auto present = std::ranges::count_if(
      witnesses_, [](const Witness& one) { return one.has_vote() || one.has_answered(); });
  if (2 * support > present && (support > 1 || by_own_host)) return true;
  return std::ranges::any_of(witnesses_,
                             [&](const Witness& one) { return shows_it(one) && is_only_site(one.id); });
}

// It then has nobody to harm.
bool ClockCheck::is_only_site(NodeId site) const {
  if (context_.settings.sites == 1) return true;
  const node::Members members = context_.host.known_map().members();
  for (int other = 0; other < context_.settings.sites; ++other) {
    if (members.of(NodeId::site(other)).is_out == (other == site.index())) return false;
  }
  return true;
}

// Those that are heard take turns, since some may be as wrong as this node.
void ClockCheck::consider_as_second(NodeId node) {
  const auto turn_of = [&](NodeId one) {
    return static_cast<std::uint16_t>(one.raw() - second_.id.raw() - 1);
  };
  if (!next_second_ || turn_of(node) < turn_of(next_second_)) next_second_ = node;
}

bool ClockCheck::return_to_host() {
  rounds_hosts_agreed_ = host_lead_ > kNear && hosts_agree() ? rounds_hosts_agreed_ + 1 : 0;
  // The sites jump together, since they count from the same news. The others then follow them.
  // Before slot 0 nothing is served, so waiting would be an outage.
  const Nanos patience = context_.now < 0 ? kPeriod : kPatience;
  if (is_site_ && rounds_hosts_agreed_ * kPeriod >= patience) return join(host_lead_);
  const std::optional<Nanos> lead = median_of_set(&Witness::lead);
  if (!lead || !is_near(*lead - host_lead_)) return false;
  if (!is_site_) return !is_near(host_lead_) && is_upheld(*lead) && step(host_lead_);
  // A delay moves the middle of the bounds, so both must agree before a site leaves its servers' time.
  const bool is_surely_near = is_near(median_of_set(&Witness::least).value_or(*lead) - host_lead_) &&
                              is_near(median_of_set(&Witness::most).value_or(*lead) - host_lead_);
  return (is_surely_near || std::abs(*lead - host_lead_) <= std::abs(*lead)) && step(host_lead_);
}

// Hosts that have all had a leap second are not wrong, nor are those whose servers follow their only site.
Nanos ClockCheck::lead_of_all_hosts() const {
  const Nanos lower = median_of_set([](const Witness& one) { return one.said.host_lead; }).value_or(0);
  if (!is_near(lower)) return lower;
  const Nanos upper = -median_of_set([](const Witness& one) { return -one.said.host_lead; }).value_or(0);
  const Nanos of_most = std::clamp<Nanos>(0, lower, upper);
  return of_most != 0 && is_site_ && is_only_site(context_.self) ? of_most : 0;
}

bool ClockCheck::follow_majority() {
  // The tightest bounds that a majority supports. A witness that is silent or has no time supports none.
  const auto least_of = [](const Witness& witness) { return witness.is_set ? witness.least : kLongAgo; };
  const auto most_of = [](const Witness& witness) { return witness.is_set ? witness.most : kNever; };
  const std::size_t majority = voters() / 2;
  std::ranges::sort(witnesses_, std::greater{}, least_of);
  const Nanos least = least_of(witnesses_.at(majority));
  std::ranges::sort(witnesses_, std::less{}, most_of);
  const Nanos most = most_of(witnesses_.at(majority));
  if (least > most || most - least > 2 * context_.settings.fibre_delay + kMostQueueing) return false;

  Nanos lead = least + (most - least) / 2;
  context_.counters.set(Counter::clock_offset_ns, host_lead_ - lead - lead_of_all_hosts());
  const Nanos before = std::exchange(last_lead_, lead);
  // A site whose host is near its servers steps to that host's time, which may be the further way.
  const Nanos way_back = is_near(lead - host_lead_) ? std::min(lead, host_lead_) : lead;
  rounds_far_ahead_ =
      is_site_ && way_back < -kFar ? std::min(rounds_far_ahead_, kRoundsUntilOutvoted) + 1 : 0;
  wants_second_ = false;
  if (least <= 0 && most >= 0) return false;
  if (context_.planted(PlantedBug::kIgnoreSiteBoot)) return false;
  wants_second_ = !is_upheld(lead);
  // Only as far as the other is proved to be, so that no site can walk the two away by turns.
  if (wants_second_)
    lead = std::clamp(lead, std::min<Nanos>(second_.most, 0), std::max<Nanos>(second_.least, 0));
  if (rounds_far_ahead_ == kRoundsUntilOutvoted) {
    context_.host.log(
        true, fmt::format(
                  "{} is {:.3f} s ahead of its servers, which follow no single site. It stands still until "
                  "they have caught up. Without its .lead file, it would start at their time after a reboot",
                  context_.self.name(), static_cast<double>(-lead) / 1e9));
  }
  if (context_.is_server(context_.self) && voters() < kLeastHosts && lead < -kStride && is_near(lead)) {
    ticks_ = slot_at(kPeriod - kBetweenStrides);
    return step(-kStride);
  }
  if (!is_site_) return step(lead);
  if (is_near(lead - host_lead_)) return false;
  // Its servers get a round to come to it first, or the two would swap times again and again.
  uneasy_rounds_ = kUneasyRounds;
  return std::abs(lead - before) <= std::max(kMostQueueing / 2, std::abs(lead) / kDriftingShare) &&
         step(lead);
}

bool ClockCheck::step(Nanos by) {
  // Peers that are far behind have seen this node's pings, and may yet come.
  if (by == 0 || (by < -kFar && rounds_far_ahead_ < kRoundsUntilOutvoted)) return false;
  if (is_set() && !is_near(by)) context_.count(Counter::clock_moves);
  // The rest follows as soon as the clock runs again.
  if (by < -kNear) ticks_ = slot_at(kPeriod);
  by = std::max(by, -kNear);
  context_.host.step_clock(by);
  if (by > 0) {
    stepped_by_ = by + (std::exchange(stepped_at_, context_.now) == context_.now ? stepped_by_ : 0);
    maybe_paused_ = std::max<Nanos>(maybe_paused_ - by, 0);
  }
  host_lead_ -= by;
  last_lead_ -= by;
  context_.counters.set(Counter::clock_correction_ns, -host_lead_);
  // What this round has measured is of the clock as it was.
  asked_ = kNever;
  uneasy_rounds_ = kUneasyRounds;
  return true;
}

}  // namespace ranpool::protocol
