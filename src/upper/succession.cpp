#include "upper/succession.h"

#include <fmt/core.h>

#include "base/error.h"

namespace ranpool::upper {
namespace {

using node::Counter;

// So that a node which fails soon after each start does not take its sites back each time.
constexpr Slot kToProveItself = slot_at(millis(500));
// The nodes do not read the map together.
constexpr Slot kToLearn = slot_at(millis(500));
constexpr Slot kBetweenLines = slot_at(millis(30'000));
constexpr Slot kBetweenQuestions = slot_at(millis(8));
constexpr Slot kShortestAnnounceGap = 2;
constexpr Slot kLongestAnnounceGap = slot_at(millis(50));

// No start has that boot. So the site stays entered with the node that failed with it, and is free for any.
bool is_given_up(const node::Holder& holder) { return holder.term != 0 && holder.boot == 0; }

}  // namespace

Succession::Succession(const SiteLink::Shared& shared, const protocol::Placement& placement, Seats& seats)
    : shared_(shared),
      context_(shared.context),
      boots_(shared.boots),
      seats_(seats),
      attendance_(context_, boots_, shared.servers) {
  if (shared.context.settings.dus)
    throw InputError("with pool.dus, an upper node has only its own site's key, so it cannot share storage");
  grow(placement);
}

void Succession::grow(const protocol::Placement& placement) {
  placement_ = &placement;
  attendance_.grow();
  for (auto upper = static_cast<int>(duties_.size()); upper < context_.settings.uppers; ++upper)
    duties_.push_back(&context_.host.duty(NodeId::upper(upper)));
  for (auto site = static_cast<int>(sites_.size()); site < context_.settings.sites; ++site) {
    Site& its = sites_.emplace_back();
    its.home = home_of(site);
    if (has_read_store_) its.stored = context_.host.turns().stored(site).value_or(node::Turn{});
  }
}

int Succession::home_of(int site) const {
  const std::map<int, int>& homes = boots_.members().homes;
  const auto moved = homes.find(site);
  return moved != homes.end() ? moved->second : context_.settings.upper_of_site(site);
}

bool Succession::on_followed(const protocol::Tenure& tenure) {
  if (tenure.site >= sites_.size() || !protocol::is_plausible(tenure.first_slot)) return false;
  Seat* seat = seat_of(tenure.site);
  if (seat != nullptr && !tenure.excludes(seat->tenure())) return true;
  sites_[tenure.site].highest = std::max(sites_[tenure.site].highest, tenure.term);
  if (seat != nullptr) seat->yield(tenure.first_slot);
  return true;
}

bool Succession::on_knock(const node::Datagram& datagram) {
  using protocol::Knock;
  Site& its = sites_[datagram.envelope.from.index()];
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    return type == Knock::kType && protocol::for_each_entry<Knock>(payload, [&](const Knock& answer) {
             its.reach.on_answer(answer.term != 0 && answer.term >= its.stored.holder.term, boots_.now());
             its.is_cut_off = false;
           });
  });
}

void Succession::drop_lost() {
  for (auto& [site, seat] : seats_) {
    if (!seat.has_claim() || !attempt(seat, &Seat::has_lost)) continue;
    seat.drop_ledger();
    context_.host.turns().ask_to_read();
  }
}

Seat* Succession::seat_of(int site) const {
  const auto found = seats_.find(site);
  return found == seats_.end() ? nullptr : &found->second;
}

int Succession::holder_of(int site) const {
  const node::Holder& holder = sites_[site].stored.holder;
  return holder.term != 0 ? holder.upper : context_.settings.upper_of_site(site);
}

bool Succession::is_offered(int site) const {
  return is_given_up(sites_[site].stored.holder) || duties_[holder_of(site)]->is_leaving();
}

// What has stopped the site's last node must not stop every other in turn.
bool Succession::ends_with(int site) const {
  for (int other = 0; other < std::ssize(sites_); ++other) {
    if (other != site && holder_of(other) == self() && !sites_[other].refusal.stands() && !is_out(other))
      return false;
  }
  return sites_[site].taken_from.upper == self() && !sites_[site].refusal.stands();
}

// Its home is first. The others follow in a ring that each site enters elsewhere, so that they share the
// load.
int Succession::rank_for(int site) const {
  const int home = sites_[site].home;
  if (home == self()) return 0;
  const auto is_candidate = [&](int upper) { return upper != holder_of(site) && takes_sites(upper); };
  int others = 1;
  int before = 0;
  for (int upper = 0; upper < context_.settings.uppers; ++upper) {
    if (upper == home || upper == self() || !is_candidate(upper)) continue;
    ++others;
    before += upper < self() ? 1 : 0;
  }
  return (is_candidate(home) ? 1 : 0) + (before + site / context_.settings.uppers) % others;
}

bool Succession::is_served_elsewhere(int site) const {
  const int holder = holder_of(site);
  return holder != self() && attendance_.absence_of(holder) < Attendance::kGoneAfter &&
         !is_given_up(sites_[site].stored.holder) && !is_neglected(site);
}

bool Succession::is_neglected(int site) const {
  const Reach& reach = sites_[site].reach;
  return reach.is_neglected(boots_.now(), 0) && reach.is_neglected(boots_.now(), rank_for(site));
}

bool Succession::holds_up_drain(int site) const {
  const Site& its = sites_[site];
  // It could take back neither a site of a node that shares nothing, nor one that it has failed with.
  if (its.stored.holder.term == 0 || its.refusal.stands() || is_out(site)) return false;
  return !its.reach.is_absent(boots_.now()) && (holder_of(site) == self() || !its.reach.is_attended());
}

bool Succession::wants(int site) const {
  const Site& its = sites_[site];
  const int holder = holder_of(site);
  if (holder == self() && seat_of(site) != nullptr && seat_of(site)->has_claim()) return false;
  const Slot absence = attendance_.absence_of(holder);
  const bool is_gone = absence >= Attendance::kGoneAfter;
  const bool is_free = is_given_up(its.stored.holder);
  if (its.refusal.bars(words_on(its), boots_.now(), is_served_elsewhere(site))) return false;
  // Another start of this node may have the address.
  if (holder == self()) return its.stored.holder == its.at_start || attendance_.hears_any();
  // A draining node has not left until another serves the site.
  // For as long as it runs, it is better than no node at all.
  const bool is_left_with_it = (seat_of(site) != nullptr && !is_served_elsewhere(site)) ||
                               (is_neglected(site) && !boots_.members().of(context_.self).is_out);
  if (attendance_.fit_for() == 0 || !(takes_sites(self()) || is_left_with_it)) return false;
  // The servers remember a term that the store has lost, and a holder that runs enters itself again.
  if (its.stored.holder.term == 0 && !(is_gone && its.highest != 0)) {
    // Its node shares no storage, or has yet to say. Then it takes the operator's word, which an order to
    // leave is not: a new node has one until it is added.
    const bool is_shared = context_.settings.shared_storage || attendance_.shares_storage(holder);
    const node::Members::Term term = boots_.members().of(NodeId::upper(holder));
    const bool is_removed = term.is_out && term.since > 0;
    if (its.stored.number != 0 ||
        !((is_shared && (is_gone || is_offered(site))) || is_removed || its.home != holder))
      return false;
  }
  if (may_be_served_apart(site) && boots_.now() - its.deserted_at > 3 * kBetweenQuestions) return false;
  // One that is first may be cut off from the store, or have failed with the site.
  if (is_gone) return absence >= attendance_.patience() + Attendance::kGoneAfter * rank_for(site);
  if (is_neglected(site)) return true;
  if (is_offered(site)) {
    // A site that does not answer may be down, or only cut off from this node. Its holder knows which.
    if (!is_free && its.stored.holder.term != 0 && !answers_since_offer(its) && !is_out(site)) return false;
    return its.offered_for > (is_free ? Attendance::kGoneAfter : kToLearn) * rank_for(site);
  }
  return its.home == self() &&
         (its.is_ordered || (attendance_.fit_for() >= kToProveItself && !its.is_cut_off));
}

// The other side of a split cannot take a site back while it lacks the store, so the site is asked first.
bool Succession::may_be_served_apart(int site) const {
  return !attendance_.hears_most() && attendance_.absence_of(holder_of(site)) >= Attendance::kGoneAfter &&
         !is_offered(site);
}

template <typename Question>
void Succession::ask(int site, Slot period, const Question& question) {
  // A spare may have no address.
  if ((boots_.now() + site) % period != 0 || is_out(site)) return;
  protocol::Outbox outbox(context_, NodeId::site(site));
  outbox.add(question);
  outbox.flush();
}

// One that is still reading the ledger attends too. Only `give_back_if_stalled` judges a slow application.
void Succession::knock(int site) {
  Site& its = sites_[site];
  const bool has_it = seat_of(site) != nullptr && seat_of(site)->has_claim();
  const bool is_open = its.reach.is_open(boots_.now());
  // Where the servers have stopped vouching for this node, the site may just be down.
  if (has_it) its.is_cut_off = !is_open && attendance_.hears_most() && attendance_.fit_for() > 0;
  its.is_cut_off &= its.home == self() && takes_sites(self());
  const Slot held_since = its.reach.held_since();
  // A drain waits for an answer to the heir, and then for the site's word that it has answered its holder.
  const bool is_offer_new = duties_[holder_of(site)]->is_leaving() && its.offered_for < Reach::kPeriod;
  const bool is_holder_new = (has_it || !takes_sites(self())) && boots_.now() < held_since + Reach::kPeriod;
  const bool is_urgent =
      (is_offer_new && !answers_since_offer(its)) || (is_holder_new && !its.reach.is_attended());
  const bool attends = has_it && its.reach.is_open_since(held_since, boots_.now());
  ask(site, is_urgent ? kBetweenQuestions : Reach::kPeriod, protocol::Knock{attends ? its.claimed : 0});
}

// So the heirs learn that they need not reach it. This node keeps its claim until one of them has taken that.
void Succession::give_up_if_silent(const Seat& seat) {
  const Site& its = sites_[seat.index()];
  node::Turns& turns = context_.host.turns();
  if (its.offered_for <= Reach::kPeriod || its.reach.is_open(boots_.now()) || !is_own(its.stored.holder) ||
      !seat.has_claim() || turns.has_swap(seat.index()) || !has_heir())
    return;
  node::Turn free = its.stored;
  free.holder.boot = 0;
  turns.swap(seat.index(), {its.stored, free});
}

void Succession::read_store() {
  const node::Turns& turns = context_.host.turns();
  if (const std::uint64_t changes = turns.changes(); std::exchange(store_changes_, changes) == changes)
    return;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    Site& its = sites_[site];
    const node::Turn before = std::exchange(its.stored, turns.stored(site).value_or(node::Turn{}));
    attendance_.on_stored(before, its.stored);
    if (before.holder != its.stored.holder) its.reach.on_new_holder(boots_.now());
    if (!has_read_store_) its.at_start = its.stored.holder;
  }
  has_read_store_ = true;
}

void Succession::read_map() {
  const node::Members& members = boots_.members();
  const std::optional<node::MapVersion> last = std::exchange(map_version_, members.version);
  if (last == members.version) return;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    Site& its = sites_[site];
    const int home = home_of(site);
    if (std::exchange(its.home, home) != home) its.is_ordered = last && home == self();
  }
}

void Succession::ask_for(int site) {
  Site& its = sites_[site];
  const node::Holder& holder = its.stored.holder;
  if (holder.upper == self() && !is_own(holder) && !is_given_up(holder) && its.claimed != 0 &&
      holder.term > its.claimed) {
    throw ReplacedError(
        fmt::format("another start of {} has taken site-{}. To take it back, start this one again",
                    context_.self.name(), site));
  }
  if (its.asked == its.stored && context_.host.turns().has_swap(site)) return;
  its.asked = its.stored;
  its.refusal.note_try(is_served_elsewhere(site));
  its.taken_from = holder;
  its.taken_from.upper = holder_of(site);
  node::Turn next = its.stored;
  next.holder = {self(), context_.boot, std::max(holder.term, its.highest) + 1};
  its.asked_term = next.holder.term;
  context_.host.turns().swap(site, {its.stored, next});
}

void Succession::claim(int site) {
  Site& its = sites_[site];
  its.claimed = its.stored.holder.term;
  its.highest = std::max(its.highest, its.claimed);
  // Another node could not take it, and has given it back.
  if (its.claimed != its.asked_term) its.taken_from = its.stored.holder;
  its.is_ordered = false;
  its.asked.reset();
  seats_.try_emplace(site, shared_, site, placement_->pair(site)).first->second.claim(its.claimed);
}

// The servers keep all that it has not synced, for whoever claims the ledger next.
void Succession::give_back(Seat& seat, std::string_view cause) {
  Site& its = sites_[seat.index()];
  const bool is_first = its.refusal.note_failure(its.claimed, words_on(its), boots_.now(),
                                                 seat.stalled_for() >= its.refusal.patience());
  seat.drop_ledger();
  its.is_cut_off = false;
  if (!is_first && boots_.now() - its.logged_at < kBetweenLines) return;
  its.logged_at = boots_.now();
  context_.host.log(true, fmt::format("cannot take site-{}: {}", seat.index(), cause));
}

bool Succession::has_heir() const {
  for (int upper = 0; upper < context_.settings.uppers; ++upper) {
    if (upper != self() && takes_sites(upper)) return attendance_.fit_for() > 0;
  }
  return false;
}

void Succession::give_back_if_stalled(Seat& seat) {
  Site& its = sites_[seat.index()];
  if (seat.stalled_for() < its.refusal.patience() || !has_heir()) {
    its.awaited_read = 0;
    return;
  }
  // Without the store nobody could take it, and the stall may end first.
  node::Turns& turns = context_.host.turns();
  if (its.awaited_read == 0) its.awaited_read = turns.ask_to_read();
  if (turns.answered() >= its.awaited_read) give_back(seat, "the application or its storage hangs");
}

bool Succession::attempt(Seat& seat, bool (Seat::*step)()) try {
  return (seat.*step)();
} catch (const ReplacedError&) {
  throw;
} catch (const std::exception& error) {
  if (ends_with(seat.index())) throw;
  give_back(seat, error.what());
  return false;
}

void Succession::advance(Seat& seat) {
  Site& its = sites_[seat.index()];
  SiteLink& link = *seat.link();
  link.follow_store();
  const int last = its.taken_from.upper;
  if (link.turn().is_stale()) {
    if (ends_with(seat.index())) {
      ++stale_;
      return;
    }
    return give_back(seat, fmt::format("the application's storage lacks its latest ledger. If it is the one "
                                       "that all upper nodes share, and has been restored, run `ranpool pool "
                                       "adopt DIR upper-{}`. If the ledger is gone for good, add --empty",
                                       self()));
  }
  // The last holder is fenced by now, so this one must not depend on the store any more.
  const bool may_serve = link.turn().has_turn() || (last != self() && link.turn().is_latest(its.stored));
  const bool is_overtaken = its.stored.holder.term > its.claimed;
  if (seat.serving() != nullptr || !may_serve || is_overtaken || !attempt(seat, &Seat::resume)) return;
  const Slot next = slot_at(context_.now - context_.timing.submitted) + 1;
  const bool hands_over = last != self() && attendance_.is_present(last);
  seat.serve(hands_over || seat.sends(next) ? next + kHandoverSlots : next);
  its.refusal.end(boots_.now());
  announce_at_ = announce_gap_ = 0;
  if (last == self()) return;
  // Nobody has had a site before its first term.
  const bool is_failover = !hands_over && its.claimed > 1;
  context_.count(is_failover ? Counter::sites_taken_over : Counter::sites_moved_in);
  context_.host.log(false, fmt::format("has taken site-{} from upper-{}{}", seat.index(), last,
                                       is_failover ? ", which is silent" : ""));
}

void Succession::announce() {
  if (std::exchange(boots_changes_, boots_.changes()) != boots_.changes()) announce_at_ = announce_gap_ = 0;
  if (boots_.now() < announce_at_) return;
  announce_gap_ = std::clamp(2 * announce_gap_, kShortestAnnounceGap, kLongestAnnounceGap);
  announce_at_ = boots_.now() + announce_gap_;
  const auto tell_servers = [&](const protocol::Tenure& tenure) {
    for (int server = 0; server < context_.settings.servers; ++server) {
      // A spare may have no address.
      if (boots_.of(server) == 0 && boots_.is_idle(server)) continue;
      shared_.servers.to(NodeId::server(server), tenure.site).add(tenure);
    }
  };
  for (int site = 0; site < std::ssize(sites_); ++site) {
    if (const Seat* seat = seat_of(site); seat != nullptr && seat->serving() != nullptr) {
      tell_servers(seat->tenure());
    } else if (sites_[site].stored.holder.term == 0 &&
               attendance_.absence_of(holder_of(site)) >= Attendance::kGoneAfter) {
      // Term 0 displaces nobody, so each server answers with the tenure that it follows.
      tell_servers({static_cast<std::uint16_t>(site), static_cast<std::uint16_t>(self())});
    }
  }
}

void Succession::report() {
  const node::Duty::Order order = duties_[self()]->order();
  std::int64_t covered = 0;
  std::int64_t refused = 0;
  const bool is_to_leave = node::Duty::is_to_leave(order);
  bool has_any = false;
  std::optional<int> awaited;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    const Site& its = sites_[site];
    const Seat* seat = seat_of(site);
    const bool is_served = seat != nullptr && seat->serving() != nullptr;
    covered += is_served && its.home != self() && !duties_[its.home]->is_leaving() ? 1 : 0;
    // A site that another node serves, and that is not this one's, is in no trouble.
    const bool is_wanted = holder_of(site) == self() || !attendance_.is_present(holder_of(site)) ||
                           is_offered(site) || (its.home == self() && takes_sites(self()));
    const bool is_overdue = seat != nullptr && seat->is_overdue();
    refused += is_overdue || its.refusal.pages(words_on(its), boots_.now(), is_wanted) ? 1 : 0;
    has_any |= seat != nullptr || holder_of(site) == self();
    if (is_to_leave && !awaited && holds_up_drain(site)) awaited = site;
  }
  context_.counters.set(Counter::sites_covered, covered);
  context_.counters.set(Counter::sites_declined, refused);
  awaited_.tick(awaited, is_to_leave);
  const bool has_left = is_to_leave && !has_any && !awaited;
  duties_[self()]->report_left(has_left ? order : 0);
  context_.counters.set(Counter::draining, is_to_leave && !has_left ? 1 : 0);
  context_.counters.set(Counter::out_of_service, has_left ? 1 : 0);
}

void Succession::tick() {
  const std::uint64_t read = context_.host.turns().answered();
  read_store();
  attendance_.tick(has_read_store_, read);
  // Boots has no map before its first tick.
  if (!has_read_store_ || boots_.now() == 0) return;
  // What it has just read may name a node that it takes in only in the next slot.
  if (context_.later_edition() != nullptr) return;
  read_map();
  node::Turns& turns = context_.host.turns();
  // One a slot, so that the downlink of the sites that it has stays on time.
  bool may_read = true;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    Site& its = sites_[site];
    if (may_be_served_apart(site)) ask(site, kBetweenQuestions, protocol::Pulse{});
    knock(site);
    its.offered_for = is_offered(site) ? its.offered_for + 1 : 0;
    if (is_own(its.stored.holder) && its.stored.holder.term > its.claimed) {
      claim(site);
    } else if (is_own(its.stored.holder) && its.refusal.is_of(its.stored.holder.term)) {
      node::Turn back = its.stored;
      const node::Holder& last = its.taken_from;
      back.holder = {last.upper, last.upper == self() ? 0 : last.boot, its.claimed + 1};
      if (!turns.has_swap(site)) turns.swap(site, {its.stored, back});
    } else if (wants(site)) {
      ask_for(site);
    } else if (its.asked) {
      turns.withdraw(site, *std::exchange(its.asked, std::nullopt));
    }
    Seat* seat = seat_of(site);
    if (seat == nullptr) continue;
    if (may_read && attempt(*seat, &Seat::read_ledger)) may_read = its.taken_from.upper == self();
    if (seat->link() != nullptr) advance(*seat);
    seat->watch_syncs();
    give_back_if_stalled(*seat);
    give_up_if_silent(*seat);
    if (!seat->is_vacant()) continue;
    seats_.erase(site);
    shared_.calls.application().release(site);
  }
  announce();
  report();
}

}  // namespace ranpool::upper
