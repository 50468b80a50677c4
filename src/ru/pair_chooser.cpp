#include "ru/pair_chooser.h"

namespace ranpool::ru {

using protocol::PlanHeader;

// Servers echo, and are probed, in every other slot.
constexpr Slot kEchoSlots = 2;
// A site that lacks a server probes its first few at every chance, and as many of the rest in turn.
constexpr std::size_t kFirstFew = 6;
// In a pool that starts, every server answers and none is fit until the store has entered it. To ask them all
// meanwhile would give each a buffer for each site.
constexpr Slot kToBeEntered = slot_at(millis(20));
// Longer than servers differ in noticing that the upper node has gone, or is back.
constexpr int kCutOffPlans = 24;
// A pair that misses the upper node has most likely lost it with all others, so they are seldom asked.
constexpr Slot kAskOthersEvery = 128;
// A decoder that fails nine blocks in ten is suspected, and after a rest it gets a shorter trial.
constexpr int kMostFailures = 64;
constexpr int kFailuresPerPass = 8;
constexpr int kFailuresOnRetrial = 16;
constexpr Slot kLongestRest = slot_at(millis(4000));
constexpr Slot kShortestRest = slot_at(millis(25));
// A member asks its partner for the soft state that it lacks. If that lacks it too, it never catches up.
constexpr int kMostPlansBehind = static_cast<int>(slot_at(millis(50)));
// Crowded sites take turns, so that two seldom take one server at once. A turn lasts until a move shows.
constexpr Slot kTurnSlots = 4;
constexpr std::uint64_t kTurns = 3;
// A move to other servers is over long before this, and does not make the site unready.
constexpr Slot kLongestSearch = slot_at(millis(100));

PairChooser::PairChooser(protocol::Context& context, const SiteRoll& roll, Examiner& examiner)
    : context_(context),
      roll_(roll),
      examiner_(examiner),
      placed_(protocol::Placement(context.settings).ranking(context.self.index())),
      overdue_(static_cast<int>(4 + 2 * context.settings.fibre_delay / kSlotTime)),
      gone_(2 * overdue_) {
  for (const NodeId id : placed_) candidates_.push_back({.id = id});
  for (std::size_t rank = kFirstFew; rank < candidates_.size(); ++rank) candidates_[rank].unanswered = gone_;
  // The first two get the benefit of the doubt, and the rest must be heard first.
  candidates_[owner_].last.has_partner = true;
  candidates_[standby_].last.has_partner = true;
}

void PairChooser::grow(const protocol::Placement& placement) {
  placed_ = placement.ranking(context_.self.index());
  rerank(placed_);
}

void PairChooser::rerank(std::span<const NodeId> ranking) {
  const protocol::Pair present = pair();
  std::vector<Candidate> by_server(context_.settings.servers, {.id = {}, .unanswered = gone_});
  for (const Candidate& known : candidates_) by_server[known.id.index()] = known;
  candidates_.clear();
  for (const NodeId id : ranking) {
    if (id == present.owner) owner_ = candidates_.size();
    if (id == present.standby) standby_ = candidates_.size();
    candidates_.emplace_back(by_server[id.index()]).id = id;
  }
  swept_ = 0;
}

void PairChooser::on_presence(const node::Datagram& datagram, const protocol::Presence& presence) {
  const auto candidate = std::ranges::find(candidates_, datagram.envelope.from, &Candidate::id);
  if (candidate == candidates_.end() || presence.heard > slot_ || presence.heard <= candidate->last.heard)
    return;
  // An echo that a queue has made too old to count tells the most about that queue.
  if (candidate->id == pair().owner) {
    delay_from_owner_ = std::clamp<Nanos>(datagram.arrived - datagram.envelope.sent, -PlanHeader::kNoDelay,
                                          PlanHeader::kNoDelay);
  }
  if (presence.heard < slot_ - gone_) return;
  // An echo was lost or held up. A longer gap is a silence, which has its own rule.
  const Slot gap = presence.heard - candidate->last.heard;
  if (pair().has(candidate->id) && candidate->on_trial_since == slot_at(kNever) && gap > kEchoSlots &&
      gap < gone_)
    examiner_.on_bad_result();
  examiner_.on_presence(candidate->id, presence);
  candidate->last = presence;
  candidate->unanswered = 0;
  if (is_fit(candidate - candidates_.begin())) found_fit_ = slot_;
  // Members get no probes.
  if (presence.heard < candidate->on_trial_since) return;
  candidate->on_trial_since = slot_at(kNever);
  candidate->planless_until = slot_at(kLongAgo);
  candidate->backoff = 0;
}

void PairChooser::note_soft_state() {
  soft_state_until_ = slot_ + slot_at(context_.settings.deadline + context_.settings.soft_state_lasts);
  // The attempt may have been planned before a member joined.
  for (const std::size_t rank : {owner_, standby_}) {
    Candidate& member = candidates_[rank];
    if (slot_ < member.joined + context_.timing.open_slots) member.lacks_until = soft_state_until_;
  }
}

void PairChooser::on_miss() {
  note_soft_state();
  examiner_.on_miss();
}

void PairChooser::on_decoding(NodeId server, bool passed) {
  if (!passed) note_soft_state();
  const auto candidate = std::ranges::find(candidates_, server, &Candidate::id);
  if (candidate == candidates_.end()) return;
  candidate->failures = std::max(candidate->failures + (passed ? -kFailuresPerPass : 1), 0);
  if (candidate->failures == 0) candidate->failing_until = slot_at(kLongAgo);
  if (candidate->failures < kMostFailures) return;
  candidate->failures = kMostFailures - kFailuresOnRetrial;
  candidate->failing_until = slot_ + kLongestRest;
  // The channel may be to blame, so never all are passed over. One that is pardoned any sooner would outrank
  // those that have not been tried.
  const auto is_failing = [&](const Candidate& any) { return slot_ < any.failing_until; };
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    if (answers(rank) && !is_failing(candidates_[rank])) return;
  }
  Candidate& first = *std::ranges::min_element(candidates_, {}, [&](const Candidate& any) {
    return is_failing(any) ? any.failing_until : slot_at(kNever);
  });
  first.failing_until = slot_at(kLongAgo);
  first.failures = 0;
}

PairChooser::Standing PairChooser::standing(std::size_t rank) const {
  const Candidate& candidate = candidates_[rank];
  if (slot_ < candidate.planless_until) return Standing::kPlanless;
  if (candidate.last.leaving) return Standing::kLeaving;
  if (candidate.plans_cut_off >= kCutOffPlans) return Standing::kPoor;
  if (examiner_.is_sick(candidate.id)) return Standing::kSick;
  if (is_cut_from_owner(rank)) return Standing::kAcrossCut;
  return slot_ < candidate.failing_until ? Standing::kFailing : Standing::kGood;
}

// Failures may be the channel's, so they bring no worse server into the pair. But while they go on, even a
// sick member may decode better.
PairChooser::Standing PairChooser::standing_as_owner(std::size_t rank) const {
  const bool has_just_failed = slot_ + kLongestRest - kShortestRest < candidates_[rank].failing_until;
  return std::max(standing(rank), has_just_failed ? Standing::kPoor : Standing::kGood);
}

bool PairChooser::has_caught_up(std::size_t rank) const {
  return candidates_[rank].last.caught_up || candidates_[rank].plans_behind == kMostPlansBehind;
}

bool PairChooser::needs_standby() const {
  return slot_ < candidates_[owner_].lacks_until &&
         candidates_[standby_].joined < candidates_[owner_].joined && is_fit(standby_) &&
         (standing(standby_) <= Standing::kFailing ||
          (standing(standby_) == Standing::kLeaving &&
           !candidates_[standby_].last.shows(protocol::Presence::kHasHandedOn)));
}

NodeId PairChooser::former_member() const {
  const bool is_needed = slot_ < std::max(candidates_[owner_].lacks_until, candidates_[standby_].lacks_until);
  return is_needed && !pair().has(former_) ? former_ : NodeId();
}

// A new standby may never have met the owner, and is given the time to.
bool PairChooser::is_cut_from_owner(std::size_t rank) const {
  return rank == standby_ ? plans_split_ >= gone_ : rank != owner_ && candidates_[rank].last.misses_partner();
}

// The small part of a split pool has only its own sites' share of the link. If the parts are about equal, no
// site moves.
void PairChooser::leave_small_part() {
  int cut = 0;
  int beside = 1;
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    if (rank != owner_ && is_fit(rank)) ++(candidates_[rank].last.misses_partner() ? cut : beside);
  }
  if (cut <= 2 * beside || !has_caught_up(standby_)) return;
  std::swap(owner_, standby_);
  // Those that were cut off from the old owner are on the new one's side.
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    if (rank != owner_ && rank != standby_ && is_fit(rank))
      candidates_[rank].last.signs ^= protocol::Presence::kPartner;
  }
}

void PairChooser::watch_pair() {
  const Candidate& standby = candidates_[standby_];
  const int unanswered = std::max(candidates_[owner_].unanswered, standby.unanswered);
  plans_split_ =
      unanswered < overdue_ && standby.last.misses_partner() ? std::min(plans_split_ + 1, gone_) : 0;
  for (const std::size_t rank : {owner_, standby_}) {
    Candidate& member = candidates_[rank];
    member.plans_behind = member.last.caught_up ? 0 : std::min(member.plans_behind + 1, kMostPlansBehind);
  }
  examiner_.on_plan(pair());
}

bool PairChooser::compare_hearing() {
  bool any_hears = false;
  for (std::size_t rank = 0; rank < candidates_.size() && !any_hears; ++rank)
    any_hears = is_fit(rank) && !candidates_[rank].last.misses_upper();
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    Candidate& candidate = candidates_[rank];
    const bool is_cut_off = any_hears && candidate.last.misses_upper() && is_fit(rank);
    candidate.plans_cut_off = is_cut_off ? std::min(candidate.plans_cut_off + 1, kCutOffPlans) : 0;
  }
  if (!candidates_[owner_].last.misses_upper() || !candidates_[standby_].last.misses_upper()) return false;
  return any_hears || static_cast<std::uint64_t>(slot_ + context_.self.index()) % kAskOthersEvery <
                          static_cast<std::uint64_t>(gone_);
}

// Probes go to one server, and plans perhaps by multicast. So one that answers may still get no plan.
void PairChooser::note_change(protocol::Pair before) {
  for (Candidate& candidate : candidates_) {
    if (before.has(candidate.id) == pair().has(candidate.id)) continue;
    const bool was_on_trial = std::exchange(candidate.on_trial_since, slot_at(kNever)) != slot_at(kNever);
    if (pair().has(candidate.id)) {
      candidate.plans_behind = 0;
      candidate.joined = slot_;
      candidate.lacks_until = soft_state_until_;
      if (candidate.unanswered < overdue_) candidate.on_trial_since = slot_;
      if (candidate.fell_silent) examiner_.on_bad_result();
      continue;
    }
    candidate.fell_silent = candidate.unanswered >= gone_ && candidate.last.heard != slot_at(kLongAgo);
    if (candidate.unanswered < gone_) former_ = candidate.id;
    if (was_on_trial && candidate.unanswered >= gone_) {
      candidate.backoff = std::clamp(2 * candidate.backoff, kShortestRest, kLongestRest);
      candidate.planless_until = slot_ + candidate.backoff;
    }
  }
}

bool PairChooser::answers(std::size_t rank) const {
  if (roll_.exists() && !roll_.has(candidates_[rank].id)) return false;
  const bool member = rank == owner_ || rank == standby_;
  return candidates_[rank].unanswered < (member ? gone_ : overdue_);
}

bool PairChooser::is_fit(std::size_t rank) const {
  return candidates_[rank].last.has_partner && answers(rank);
}

bool PairChooser::is_apart(std::size_t rank, std::size_t other) const {
  return context_.settings.apart(candidates_[rank].id, candidates_[other].id);
}

std::size_t PairChooser::best_beside(std::size_t taken, std::size_t otherwise) const {
  std::optional<std::size_t> best;
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    if (!is_fit(rank) || !is_apart(rank, taken)) continue;
    if (is_good(rank)) return rank;
    if (!best || standing(rank) < standing(*best)) best = rank;
  }
  return best.value_or(otherwise);
}

bool PairChooser::leave_crowd() {
  const bool is_at_home = std::max(owner_, standby_) == 1;
  if (is_at_home && std::exchange(left_crowd_, slot_at(kLongAgo)) != slot_at(kLongAgo)) rerank(placed_);
  if (is_at_home || slot_ > refused_ + kShortestRest) return false;
  const bool may_move =
      slot_ >= left_crowd_ + kShortestRest && mix(context_.self.raw(), slot_ / kTurnSlots) % kTurns == 0;
  bool is_crowded = false;
  for (std::size_t* member : {&owner_, &standby_}) {
    int others = candidates_[*member].last.load() - protocol::Presence::weight(member == &owner_);
    if (*member == 0 || others <= 0 || !is_fit(*member) || !is_good(*member)) continue;
    is_crowded = true;
    std::size_t best = *member;
    for (std::size_t rank = *member + 1; may_move && rank < candidates_.size(); ++rank) {
      const int load = candidates_[rank].last.load();
      if (load < others && !pair().has(candidates_[rank].id) && is_fit(rank) && is_good(rank) &&
          is_apart(rank, member == &owner_ ? standby_ : owner_))
        std::tie(best, others) = std::pair(rank, load);
    }
    if (best == *member) continue;
    std::swap(candidates_[*member], candidates_[best]);
    *member = best;
    left_crowd_ = slot_;
    break;
  }
  return is_crowded;
}

// One server at a time, and only while the one that stays has all of the soft state.
void PairChooser::move_off() {
  if (standing_as_owner(standby_) < standing_as_owner(owner_) && has_caught_up(standby_))
    std::swap(owner_, standby_);
  const std::size_t spare = best_beside(owner_, standby_);
  if (standing(spare) < standing(standby_) && has_caught_up(owner_) && !needs_standby()) standby_ = spare;
}

void PairChooser::take_lone_owner() {
  if (!is_recalling_ || answers(owner_)) return;
  if (answers(standby_)) return std::swap(owner_, standby_);
  for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
    if (!answers(rank) || standing(rank) == Standing::kPlanless) continue;
    owner_ = rank;
    for (std::size_t other = 0; !is_apart(owner_, standby_); ++other) standby_ = other;
    return;
  }
}

void PairChooser::choose() {
  if ((!is_good(owner_) || !is_good(standby_)) && is_fit(owner_) && is_fit(standby_)) return move_off();
  std::size_t best = 0;
  while (best < candidates_.size() && !is_fit(best)) ++best;
  if (best == candidates_.size()) return take_lone_owner();
  // The standby has the soft state, so it comes before a better-ranked stranger.
  const std::size_t owner = is_fit(owner_) ? owner_ : is_fit(standby_) ? standby_ : best_beside(owner_, best);
  std::size_t unheard = owner == standby_ ? owner_ : standby_;
  for (std::size_t rank = 0; !is_apart(owner, unheard); ++rank) unheard = rank;
  const std::size_t standby = owner == owner_ && needs_standby() ? standby_ : best_beside(owner, unheard);
  // A returning server stands by until it has caught up. If it shares the owner's domain, the owner makes
  // way.
  const bool makes_way = best < owner && is_good(best) && !is_apart(best, owner) && is_apart(best, standby);
  const bool hand_over = standby == standby_ && (standby < owner || makes_way) && is_fit(standby) &&
                         is_good(standby) && candidates_[standby].last.caught_up;
  owner_ = hand_over ? standby : owner;
  standby_ = hand_over ? owner : standby;
}

void PairChooser::probe(std::size_t rank, protocol::Outbox& outbox) const {
  if (rank == owner_ || rank == standby_) return;
  outbox.readdress(candidates_[rank].id);
  // Two servers that are asked about each other exchange beacons from then on, so the site asks only for
  // cause.
  if (plans_split_ > overdue_ || candidates_[rank].last.misses_partner()) {
    outbox.add(protocol::PartnerProbe{slot_, pair().owner});
  } else {
    outbox.add(protocol::Probe{slot_});
  }
  outbox.flush();
}

PlanHeader PairChooser::start_plan(Slot slot, protocol::Outbox& outbox) {
  const protocol::Pair before = pair();
  // When nobody is heard, the fault is in the site's own path. Following whoever is heard last or first would
  // move most sites to one server, so the pair stays until it has had time to answer too.
  if (std::ranges::all_of(candidates_, [&](const Candidate& any) { return any.unanswered >= overdue_; }))
    settled_from_ = slot + overdue_ + kEchoSlots;
  slot_ = slot;
  context_.counters.set(node::Counter::lacks_servers, slot > found_fit_ + kLongestSearch ? 1 : 0);
  watch_pair();
  if (plans_split_ >= gone_ && is_fit(standby_)) leave_small_part();
  const bool seeks_upper = compare_hearing();
  const bool seeks_room = leave_crowd();
  if (slot >= settled_from_) choose();
  if (pair() != before) {
    note_change(before);
    if (!before.has(pair().owner) || !before.has(pair().standby)) plans_split_ = 0;
    context_.count(node::Counter::pair_changes);
    delay_from_owner_ = PlanHeader::kNoDelay;
  }

  const PlanHeader header{.slot = slot,
                          .pair = pair(),
                          .hears_owner = candidates_[owner_].unanswered < overdue_,
                          .hears_standby = candidates_[standby_].unanswered < overdue_,
                          .delay_from_owner = static_cast<std::int32_t>(delay_from_owner_)};
  const bool searching = !header.hears_owner || !header.hears_standby || !is_fit(owner_) ||
                         !is_fit(standby_) || !is_good(owner_) || !is_good(standby_) || seeks_upper ||
                         seeks_room;
  for (Candidate& candidate : candidates_) candidate.unanswered = std::min(candidate.unanswered + 1, gone_);
  if ((slot + context_.self.index()) % kEchoSlots != 0) return header;
  const std::size_t first_few = std::min(kFirstFew, candidates_.size());
  const std::size_t rest = candidates_.size() - first_few;
  for (std::size_t rank = 0; rank < first_few; ++rank) {
    if (searching || rank < std::max(owner_, standby_)) probe(rank, outbox);
  }
  first_plan_ = std::min(first_plan_, slot);
  const auto awaits_entry = [&](std::size_t rank) { return answers(rank) && !is_fit(rank); };
  const bool is_early = slot < first_plan_ + kToBeEntered && (awaits_entry(owner_) || awaits_entry(standby_));
  if (!searching || rest == 0 || is_early) return header;
  // One that has answered is asked again, and so stays fit until it is taken.
  for (std::size_t place = 0, kept = 0; place < rest; ++place) {
    const bool in_turn = (place + rest - swept_) % rest < kFirstFew;
    if (in_turn || (candidates_[first_few + place].unanswered < gone_ && ++kept <= kFirstFew))
      probe(first_few + place, outbox);
  }
  swept_ = (swept_ + kFirstFew) % rest;
  return header;
}

}  // namespace ranpool::ru
