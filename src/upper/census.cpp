#include "upper/census.h"

namespace ranpool::upper {
namespace {

using protocol::Held;
using Tail = Reorder::Tail;

// A round that settles nothing is followed by a longer one.
constexpr Slot kShortestRound = 4;
constexpr Slot kLongestRound = 64;
constexpr std::size_t kQuestionsPerRound = protocol::Census::kMostBlocks;
// A holder looks each block of a mask up in cold memory, within one turn. A backlog must make no slot late.
constexpr std::int64_t kMaskedPerRound = 512;
constexpr std::int64_t kQuestionsPerMasked = 8;
constexpr std::size_t kPassesBetweenVouches = 128;
// Setting an orphan aside decides nothing, so a timer may do it.
constexpr Slot kOrphanPatience = slot_at(millis(10));
// A site that has its memory is almost surely right, and is the only copy of what silent servers have lost.
constexpr Slot kRollCallPatience = slot_at(millis(20));
// A site that reports closes a view by itself, unless one block that never passes, or a slow sync, holds it
// up.
constexpr Slot kClosingPatience = slot_at(millis(20));
// A block that is on its way to its second holder, or being confirmed, is in one domain for a moment.
constexpr int kMostRoundsAlone = 4;
// The servers of a new pool start in any order. After this, the site is not taken for new.
constexpr Slot kNewSitePatience = slot_at(millis(1000));

}  // namespace

Census::Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers,
               const Views& views)
    : context_(context),
      site_(static_cast<std::uint16_t>(site)),
      reorder_(reorder),
      servers_(servers),
      views_(views),
      given_(views.members()),
      is_new_(views.are_the_first() && reorder.began_empty()),
      vouched_(context.settings.servers),
      progress_(reorder.progress(site)),
      has_compared_(!reorder.has_aside(site)),
      has_gone_back_(views.orphaning(site).has_gone_back),
      first_given_(context.settings.servers),
      round_(context.boot) {
  if (has_gone_back_) reorder_.doubt_aside(site);
  for (const Stream stream : reorder_.aside_of(site)) {
    doubts_[stream] = {};
    trace_ = std::max(trace_, count_of(reorder_.place(stream).cursor) > 0 || views.may_have_served(site)
                                  ? Trace::kPresentUsers
                                  : Trace::kEndedUsers);
  }
}

void Census::on_closed(Views::Number view, node::MapVersion version) {
  is_new_ = false;
  is_accepted_ = true;
  quiet_slots_ = 0;
  if (has_orphans()) return;
  closed_ = std::max(closed_, view);
  fenced_ = std::max(fenced_, version);
}

void Census::on_given() {
  for (int index = 0; index < std::ssize(first_given_); ++index) {
    const NodeId server = NodeId::server(index);
    if (is_unused(server) && !views_.members().of(server).is_idle()) first_given_[index] = views_.number();
  }
  given_ = views_.members();
  is_empty_ = false;
  given_reads_ = context_.host.known_map().reads_begun();
}

void Census::restart(Sweep sweep, Slot wait) {
  sweep_ = sweep;
  unswept_.clear();
  asked_.clear();
  slots_asking_ = round_slots_ = 0;
  slots_left_ = wait;
  if (sweep == Sweep::kNone) return;
  // Of a new site it is enough to hear that no server has served it.
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < site_ * users + (is_new_ ? 1 : users); ++user)
    unswept_.push_back({{user, reorder_.place(user).safe}});
}

void Census::on_join(bool has_memory) {
  is_new_ &= !has_memory;
  new_users_wait_ = true;
}

void Census::end_users(Trace trace, node::MapVersion removed) {
  trace_ = reorder_.has_aside(site_) ? std::max(trace_, trace) : trace;
  removed_ = std::max(removed_, removed);
  new_users_wait_ = has_rebooted_ = removed == 0;
  if (has_rebooted_) stale_reads_ = context_.host.known_map().reads_begun();
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < (site_ + 1) * users; ++user) {
    doubts_[{user}] = {.is_empty = is_empty_};
    reorder_.orphan(user);
  }
  orphans_ = users;
  // Its last attempts may still be decoding.
  restart(Sweep::kNone, slot_at(context_.timing.deadline));
}

void Census::on_mark(const protocol::BlockId& mark) {
  const bool had_none = doubts_.empty() && sweep_ == Sweep::kNone;
  if (!reorder_.catch_up_with_site(mark)) return;
  has_gone_back_ = true;
  reorder_.doubt_aside(site_);
  Doubt& doubt = doubts_.try_emplace({mark.user}, Doubt{0}).first->second;
  orphans_ += std::exchange(doubt, {}).limit != Held::kNone ? 1 : 0;
  new_users_wait_ = true;
  stale_reads_ = context_.host.known_map().reads_begun();
  if (had_none) restart(Sweep::kNone, 0);
}

void Census::on_progress(const node::Progress& progress) {
  has_compared_ = true;
  // The other servers are told at once, since this one may be the next to be replaced.
  if (progress > heard_ && !is_accepted_) std::ranges::fill(vouched_, Told{});
  heard_ = std::max(heard_, progress);
  if (progress <= progress_) return;
  if (std::exchange(is_new_, false)) restart(sweep_, 0);
  has_gone_back_ = true;
  reorder_.doubt_aside(site_);
  if (orphans_ > 0) reorder_.catch_up_with(site_, progress);
}

void Census::call_roll() {
  stale_reads_ = context_.host.known_map().reads_begun();
  restart(Sweep::kRollCall, 0);
}

void Census::skip(UserId user, Seq next) {
  Doubt& doubt = doubts_.try_emplace({user}, Doubt{0}).first->second;
  if (next > doubt.limit) stale_reads_ = context_.host.known_map().reads_begun();
  doubt.limit = std::max(doubt.limit, next);
}

// An earlier life may have ended the site's users. One that has been added since must join again in any case.
node::MapVersion Census::ended_before() const {
  const node::Members::Term term = views_.members().of(NodeId::site(site_));
  return std::max(removed_, !term.is_out || term.is_empty ? term.since : 0);
}

// A server that has been told is told again only now and then, in case that was lost.
void Census::vouch() {
  const int server = static_cast<int>(++ticks_ % vouched_.size());
  // One that is returning may get this before it is heard, and would take it for a word on its absence.
  const Boot intact = views_.is_away(server, context_.steady(context_.now)) ? 0 : boot_since(closed_, server);
  protocol::Vouch vouch{site_, intact, fenced_, views_.members().version, ended_before(), {}, emptied_};
  const bool tells_progress = is_accepted_ && has_compared_;
  if (tells_progress && reorder_.take_ended(site_)) progress_ = reorder_.progress(site_);
  // A user's end is news. A block is not, but for the first, which makes a server's disk a witness.
  const auto furthest = [&] { return tells_progress ? std::max(progress_, heard_) : heard_; };
  vouch.progress = {furthest().generations, furthest().ended};
  if (context_.lineages != nullptr && furthest().blocks > 0) vouch.progress.blocks = 1;
  const protocol::Latest site = site_start();
  const bool has_lineage = site.start.lineage != 0;
  const Told news{views_.boot_in(views_.number(), server), vouch, has_lineage ? site.start.boot : 0};
  const bool repeats = (ticks_ / vouched_.size() + site_) % kPassesBetweenVouches == 0;
  if (news.server == 0 || (vouch == protocol::Vouch{site_} && !has_lineage) ||
      (std::exchange(vouched_[server], news) == news && !repeats))
    return;
  if (tells_progress) progress_ = reorder_.progress(site_);
  vouch.progress = furthest();
  protocol::Outbox& outbox = servers_.to(NodeId::server(server), site_);
  outbox.add(vouch);
  // So a failover need not wait for the two to meet.
  if (has_lineage) outbox.add(protocol::Acquaintance{NodeId::site(site_), site});
}

// After `open_slots`, no attempt from before the view can still be acknowledged. Tries that fail grow rare.
bool Census::is_closing_due() const {
  const auto is_due = [](Slot slots, Slot period) {
    const auto tries = static_cast<std::uint64_t>(slots / period);
    return slots % period == 0 && (std::has_single_bit(tries) || tries % 256 == 0);
  };
  return is_due(quiet_slots_, context_.timing.open_slots) ||
         (quiet_slots_ < context_.timing.open_slots && is_due(view_slots_, kClosingPatience));
}

// By the store itself, since the record may be from a backup. A server that knows better still says so.
bool Census::is_unused_spare() const {
  const node::Members::Term term = views_.members().of(NodeId::site(site_));
  return term.is_out && term.since == 0 && views_.first_hand_read() > 0 && trace_ == Trace::kNone &&
         progress_ == node::Progress{} && heard_ == node::Progress{} && !views_.orphaning(site_).was_welcomed;
}

void Census::tick(std::int64_t& questions) {
  has_gone_back_ = has_gone_back_ && has_orphans();
  vouch();
  // A record that the store has not confirmed may be from a backup.
  is_empty_ |= views_.first_hand_read() > given_reads_ && views_.members().of(NodeId::site(site_)).is_empty;
  if (!was_spare_ && is_unused_spare()) is_new_ = was_spare_ = true;
  ++slots_asking_;
  if (std::exchange(quiet_view_, views_.number()) != views_.number()) quiet_slots_ = view_slots_ = 0;
  ++quiet_slots_;
  ++view_slots_;
  if (closed_ < views_.number() && is_closing_due() && doubts_.empty() && !has_orphans() &&
      sweep_ == Sweep::kNone)
    restart(Sweep::kClosing, 0);
  if ((doubts_.empty() && sweep_ == Sweep::kNone) || --slots_left_ > 0 || questions <= 0) return;
  round_slots_ = judge() ? kShortestRound : std::clamp(2 * round_slots_, kShortestRound, kLongestRound);
  questions -= ask();
  slots_left_ = round_slots_ = asked_.empty() ? 0 : round_slots_;
}

std::int64_t Census::ask() {
  asked_.clear();
  std::erase_if(doubts_, [&](const auto& entry) {
    const auto& [stream, doubt] = entry;
    if (is_open(stream, doubt)) return false;
    if (doubt.limit == Held::kNone && !stream.is_aside() && --orphans_ == 0) is_accepted_ = true;
    return true;
  });
  std::int64_t in_masks = 0;
  while (asked_.size() < std::min(unswept_.size(), kQuestionsPerRound) && in_masks < kMaskedPerRound) {
    asked_.push_back(unswept_[asked_.size()]);
    const auto& [user, from] = asked_.back().from;
    const Seq known = std::max({reorder_.place(user).mark, reorder_.place(user).after, from}) - from;
    if (sweep_ == Sweep::kClosing) in_masks += static_cast<std::int64_t>(std::min(known, Held::kMaskBlocks));
  }
  // A wait for silent servers may last for days, and one question finds out when it is over.
  std::size_t aside_left = had_proof_ && !is_busy() ? kQuestionsPerRound : 1;
  auto next = doubts_.lower_bound(next_asked_);
  for (std::size_t left = unswept_.empty() ? doubts_.size() : 0; left > 0; --left, ++next) {
    if (next == doubts_.end()) next = doubts_.begin();
    const Stream stream = next->first;
    if (asked_.size() == kQuestionsPerRound || (stream.is_aside() && aside_left == 0)) continue;
    aside_left -= stream.is_aside() ? 1 : 0;
    asked_.push_back({{stream.user, reorder_.place(stream).cursor}});
    next_asked_ = {stream.user + 1, 0};
  }
  const auto length = static_cast<std::uint16_t>(asked_.size() * wire_size<protocol::BlockId>());
  const protocol::Census census{site_, ++round_, sweep_ == Sweep::kClosing, length, removed_, site_start()};
  round_view_ = views_.number();
  witnesses_.assign(context_.settings.servers, Witness::kSilent);
  for (int server = 0; server < context_.settings.servers && length > 0; ++server) {
    WireWriter blocks = servers_.to(NodeId::server(server), site_).add(census, length);
    for (const Asked& asked : asked_) blocks.put(asked.from);
  }
  return std::ssize(asked_) * context_.settings.servers + kQuestionsPerMasked * in_masks;
}

Witness Census::witness_of(int server, const protocol::Holding& holding) const {
  const bool is_noted = views_.boot_in(closed_, server) != 0;
  if (is_noted && !views_.was_away_after(closed_, server)) return Witness::kIntact;
  if (holding.intact) return holding.was_cut_off ? Witness::kCutOff : Witness::kIntact;
  if (is_noted) return Witness::kLongCutOff;
  return holding.unread ? Witness::kUnread : Witness::kHarmed;
}

bool Census::on_holding(NodeId server, const protocol::Holding& holding, Bytes entries) {
  if (holding.round != round_ || asked_.empty() || witnesses_[server.index()] != Witness::kSilent)
    return true;
  const bool good = protocol::for_each_entry<Held>(entries, [&](const Held& held) {
    if (held.index >= asked_.size() || (held.first != Held::kNone && !can_end(held.first))) return false;
    Asked& asked = asked_[held.index];
    if (!reorder_.stream_of(asked.from).is_aside() || held.first < last_seq_of(asked.from.seq))
      asked.first_held = std::min(asked.first_held, held.first);
    // One that has left service asks for no confirmation, so its blocks may be long delivered.
    if (held.after > 0 && witness_of(server.index(), holding) == Witness::kIntact &&
        !views_.members().of(server).is_idle()) {
      ++asked.holders;
      asked.is_first_hand |= held.is_first_hand;
    }
    asked.is_passed |= held.is_passed;
    asked.masks.emplace_back(server, held.mask);
    if (can_end(held.after)) reorder_.note_held(asked.from.user, held.after);
    if (can_end(held.synced)) reorder_.note_synced(asked.from.user, held.synced);
    if (held.first != Held::kNone) trace_ = Trace::kPresentUsers;
    return true;
  });
  if (!good || !can_end(first_seq(holding.progress.highest))) return false;
  if (holding.served) trace_ = std::max(trace_, Trace::kEndedUsers);
  fenced_ = std::max(fenced_, holding.fenced);
  emptied_ = std::max(emptied_, holding.emptied);
  newest_ = std::max(newest_, holding.newest);
  witnesses_[server.index()] = witness_of(server.index(), holding);
  if ((holding.served || (holding.intact && closed_ == 0 && !was_spare_)) && std::exchange(is_new_, false))
    restart(sweep_, 0);
  on_progress(holding.progress);
  return true;
}

bool Census::has_waited(Slot slots) const {
  return slots_asking_ > slots &&
         std::ssize(witnesses_) - std::ranges::count(witnesses_, Witness::kSilent) >= 2;
}

// Servers that have been told nothing of a site that has served have lost their disks. Only one with lineages
// ever had any, and releases before 0.5.0, which noted no Welcome, told them nothing.
bool Census::has_witness() const {
  return is_accepted_ || heard_ != node::Progress{} || progress_ == node::Progress{} ||
         context_.lineages == nullptr || !views_.orphaning(site_).was_welcomed;
}

bool Census::is_open(Stream stream, const Doubt& doubt) const {
  return doubt.limit == Held::kNone ? reorder_.is_orphan(stream)
                                    : reorder_.place(stream).cursor < doubt.limit;
}

// As after the application was restored from a backup, while the store is away or was restored too.
bool Census::is_map_behind() const {
  return newest_ > views_.members().version &&
         std::ranges::any_of(views_.members().terms, [](const auto& term) {
           return term.first.kind() == NodeKind::kServer && term.second.is_idle();
         });
}

// The application's record went back with it, and an emptied store may reach the known version again without
// all of its additions. The servers' lineages still show who has run.
bool Census::lacks_a_joined_spare() const {
  return has_gone_back_ && std::ranges::any_of(views_.members().terms, [&](const auto& entry) {
           const auto& [node, term] = entry;
           return context_.is_server(node) && term.is_out && term.since == 0 &&
                  witnesses_[node.index()] == Witness::kSilent && context_.incarnations.life_of(node) != 0;
         });
}

bool Census::judge() {
  if (asked_.empty()) return false;
  // A copy of the map may have a server removed that has since been added again.
  const bool is_fresh =
      views_.first_hand_read() > stale_reads_ || context_.planted(protocol::PlantedBug::kTrustStaleMap);
  const node::MapVersion closed =
      is_new_ ? views_.members().version : std::max(fenced_, is_fresh ? emptied_ : 0);
  // No ACK can rest on a server that was added after the site's last view, or on an earlier boot of one that
  // already ran when the site was first given it.
  std::vector<Witness> witnesses = witnesses_;
  for (int index = 0; index < std::ssize(witnesses); ++index) {
    const NodeId server = NodeId::server(index);
    const bool is_added = is_new_ || is_unused(server) || boot_since(first_given_[index], index) != 0;
    // Nor on one that has been drained since the last closed view. The servers' closing does not bind the
    // site, which could use one that has been called back, or has started since with no map.
    const bool is_same_boot = views_.boot_in(closed_, index) == views_.boot_in(views_.number(), index);
    const bool is_stopped = witnesses[index] == Witness::kSilent && views_.members().of(server).is_empty &&
                            (is_new_ || is_same_boot);
    if ((witnesses[index] == Witness::kHarmed && is_added) ||
        views_.members().is_drained_since(server, is_stopped ? closed : fenced_))
      witnesses[index] = Witness::kIntact;
  }
  Harm harm = weigh(context_.settings, views_.members(), is_fresh, closed, witnesses);
  if (is_map_behind() && !weigh(context_.settings, {}, false, 0, witnesses_).is_proof()) harm = {true, true};
  harm.unaccounted |= harm.two_domains && lacks_a_joined_spare();
  // Across a restart or a removal, a block may have moved to a server that had already answered.
  if (round_view_ != views_.number() && sweep_ != Sweep::kRollCall) harm = {true, true};
  if (sweep_ != Sweep::kNone) return judge_sweep(harm);
  had_proof_ = harm.is_proof();
  bool moved = false;
  for (const Asked& asked : asked_) moved |= judge(asked, harm);
  return moved;
}

bool Census::judge_copies(const Asked& asked) {
  std::uint64_t suspects = 0;
  for (auto [server, alone] : asked.masks) {
    for (const auto& [other, mask] : asked.masks) {
      if (context_.settings.apart(server, other) && !views_.members().of(other).is_idle()) alone &= ~mask;
    }
    suspects |= alone & asked.suspects;
  }
  if (suspects != 0) {
    unswept_.push_back({.from = asked.from, .suspects = suspects, .rounds = asked.rounds + 1});
  } else if (asked.first_held != Held::kNone) {
    unswept_.push_back({{asked.from.user, std::max(asked.first_held, asked.from.seq + Held::kMaskBlocks)}});
  }
  return suspects == 0 || asked.rounds < kMostRoundsAlone;
}

bool Census::judge_sweep(Harm harm) {
  if (sweep_ == Sweep::kRollCall && !harm.is_proof()) {
    const Slot patience = is_new_ ? kNewSitePatience : kRollCallPatience;
    if (!has_waited(patience)) return slots_asking_ <= patience;
    is_new_ = false;
  }
  unswept_.erase(unswept_.begin(), unswept_.begin() + std::ssize(asked_));
  if (sweep_ == Sweep::kClosing) {
    bool doubled = !harm.two_domains && harm.is_proof() && view_slots_ >= context_.timing.open_slots;
    for (const Asked& asked : asked_) doubled = doubled && judge_copies(asked);
    if (!doubled) unswept_.clear();
    if (doubled && unswept_.empty())
      std::tie(closed_, emptied_, given_) =
          std::tuple(round_view_, views_.members().version, views_.members());
  }
  if (unswept_.empty()) sweep_ = Sweep::kNone;
  return true;
}

// A rebooted site cannot disown a cursor. But if it were right, a server would know of the block or the gap
// just below it, where older blocks are still held twice.
bool Census::is_foreign(const Asked& asked, Harm harm) const {
  const auto& [user, cursor] = asked.from;
  return has_rebooted_ && harm.is_proof() && !harm.two_in_doubt && asked.holders >= 2 &&
         !reorder_.stream_of(asked.from).is_aside() && reorder_.is_unwitnessed(user) &&
         count_of(cursor) > 0 && cursor != last_seq_of(cursor) && asked.is_first_hand && !asked.is_passed &&
         !views_.orphaning(site_).has_untold_gaps;
}

bool Census::judge(const Asked& asked, Harm harm) {
  const Stream stream = reorder_.stream_of(asked.from);
  const auto found = doubts_.find(stream);
  if (found == doubts_.end() || !is_open(stream, found->second)) return true;
  Doubt& doubt = found->second;
  const bool stands = reorder_.place(stream).cursor == asked.from.seq;
  if (doubt.limit != Held::kNone) {
    if (stands && harm.is_proof()) reorder_.skip_to(stream, std::min(asked.first_held, doubt.limit));
    return !stands || harm.is_proof();
  }
  if (is_foreign(asked, harm)) {
    reorder_.disown(stream.user);
    return false;
  }
  // No alarm for users that are not known to have sent anything, such as those of a site removed long ago.
  const bool had_users = trace_ == Trace::kPresentUsers || (trace_ == Trace::kEndedUsers && has_rebooted_);
  const Tail lost = had_users ? Tail::kMayBeLost : Tail::kOfUnknownUser;
  if (stands && harm.is_proof())
    reorder_.skip_or_end(
        stream, asked.first_held,
        !doubt.is_empty && (harm.two_domains || trace_ == Trace::kNone) ? lost : Tail::kNone);
  if (!harm.is_proof() && slots_asking_ > kOrphanPatience && !std::exchange(doubt.counted, true))
    context_.count(node::Counter::users_awaiting_servers);
  // The next generation may have been used, if these cursors are from a backup.
  if (new_users_wait_ && is_open(stream, doubt) && has_waited(kOrphanPatience) && has_witness()) {
    if (const std::optional<Stream> aside = reorder_.set_aside(stream, asked.first_held))
      doubts_[*aside] = doubt;
  }
  return reorder_.place(stream).cursor != asked.from.seq;
}

}  // namespace ranpool::upper
