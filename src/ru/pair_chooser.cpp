#include "ru/pair_chooser.h"

namespace ranpool::ru {

using protocol::PlanHeader;

// Servers echo, and are probed, in every other slot.
constexpr Slot kEchoSlots = 2;
// A site that lacks a server probes its first few at every chance, and as many of the rest in turn.
constexpr std::size_t kFirstFew = 6;

PairChooser::PairChooser(protocol::Context& context, const SiteView& view)
    : context_(context),
      view_(view),
      overdue_(static_cast<int>(4 + 2 * context.settings.fibre_delay / kSlotTime)),
      gone_(2 * overdue_) {
  const protocol::PoolMap map(context.settings);
  for (const NodeId id : map.ranking(context.self.index())) candidates_.push_back({.id = id});
  for (std::size_t rank = kFirstFew; rank < candidates_.size(); ++rank) candidates_[rank].unanswered = gone_;
  // The first two get the benefit of the doubt, and the rest must be heard first.
  candidates_[owner_].last.has_partner = true;
  candidates_[standby_].last.has_partner = true;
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
  candidate->last = presence;
  candidate->unanswered = 0;
}

bool PairChooser::is_fit(std::size_t rank) const {
  if (view_.exists() && !view_.has(candidates_[rank].id) &&
      !context_.planted(protocol::PlantedBug::kTrustStaleMap))
    return false;
  const bool member = rank == owner_ || rank == standby_;
  return candidates_[rank].last.has_partner && candidates_[rank].unanswered < (member ? gone_ : overdue_);
}

bool PairChooser::is_apart(std::size_t rank, std::size_t other) const {
  return context_.settings.apart(candidates_[rank].id, candidates_[other].id);
}

std::size_t PairChooser::best_beside(std::size_t taken, std::size_t otherwise) const {
  for (const bool leaving : {false, true}) {
    for (std::size_t rank = 0; rank < candidates_.size(); ++rank) {
      if (is_fit(rank) && is_leaving(rank) == leaving && is_apart(rank, taken)) return rank;
    }
  }
  return otherwise;
}

// One server at a time, and only while the one that stays has all of the soft state.
void PairChooser::move_off() {
  if (!is_leaving(standby_) && candidates_[standby_].last.caught_up) std::swap(owner_, standby_);
  const std::size_t spare = best_beside(owner_, standby_);
  if (is_leaving(standby_) && !is_leaving(spare) && candidates_[owner_].last.caught_up) standby_ = spare;
}

void PairChooser::choose() {
  if ((is_leaving(owner_) || is_leaving(standby_)) && is_fit(owner_) && is_fit(standby_)) return move_off();
  std::size_t best = 0;
  while (best < candidates_.size() && !is_fit(best)) ++best;
  if (best == candidates_.size()) return;
  // The standby has the soft state, so it comes before a better-ranked stranger.
  const std::size_t owner = is_fit(owner_) ? owner_ : is_fit(standby_) ? standby_ : best_beside(owner_, best);
  std::size_t unheard = owner == standby_ ? owner_ : standby_;
  for (std::size_t rank = 0; !is_apart(owner, unheard); ++rank) unheard = rank;
  const std::size_t standby = best_beside(owner, unheard);
  // A returning server stands by until it has caught up. If it shares the owner's domain, the owner makes
  // way.
  const bool makes_way =
      best < owner && !is_leaving(best) && !is_apart(best, owner) && is_apart(best, standby);
  const bool hand_over = standby == standby_ && (standby < owner || makes_way) && is_fit(standby) &&
                         !is_leaving(standby) && candidates_[standby].last.caught_up;
  owner_ = hand_over ? standby : owner;
  standby_ = hand_over ? owner : standby;
}

void PairChooser::probe(std::size_t rank, protocol::Outbox& outbox) const {
  if (rank == owner_ || rank == standby_) return;
  outbox.readdress(candidates_[rank].id);
  outbox.add(protocol::Probe{slot_, view_.version()});
  outbox.flush();
}

PlanHeader PairChooser::start_plan(Slot slot, protocol::Outbox& outbox) {
  const protocol::Pair before = pair();
  // When nobody is heard, the fault is in the site's own path. Following whoever is heard last or first would
  // move most sites to one server, so the pair stays until it has had time to answer too.
  if (std::ranges::all_of(candidates_, [&](const Candidate& any) { return any.unanswered >= overdue_; }))
    settled_from_ = slot + overdue_ + kEchoSlots;
  if (slot >= settled_from_) choose();
  if (pair() != before) {
    context_.count(node::Counter::pair_changes);
    delay_from_owner_ = PlanHeader::kNoDelay;
  }
  slot_ = slot;

  const PlanHeader header{.slot = slot,
                          .pair = pair(),
                          .hears_owner = candidates_[owner_].unanswered < overdue_,
                          .hears_standby = candidates_[standby_].unanswered < overdue_,
                          .delay_from_owner = static_cast<std::int32_t>(delay_from_owner_),
                          .version = view_.version()};
  const bool searching = !header.hears_owner || !header.hears_standby || !is_fit(owner_) ||
                         !is_fit(standby_) || is_leaving(owner_) || is_leaving(standby_);
  for (Candidate& candidate : candidates_) candidate.unanswered = std::min(candidate.unanswered + 1, gone_);
  if ((slot + context_.self.index()) % kEchoSlots != 0) return header;
  const std::size_t first_few = std::min(kFirstFew, candidates_.size());
  const std::size_t rest = candidates_.size() - first_few;
  for (std::size_t rank = 0; rank < first_few; ++rank) {
    if (searching || rank < std::max(owner_, standby_)) probe(rank, outbox);
  }
  if (!searching || rest == 0) return header;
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
