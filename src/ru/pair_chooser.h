#pragma once

#include <vector>

#include "protocol/outbox.h"
#include "ru/examiner.h"
#include "ru/site_roll.h"

namespace ranpool::ru {

/// Picks the site's owner and standby by whom it hears. The site alone decides, once a slot, so no two nodes
/// have to agree. Silence is counted in plans sent, so that the site's own stall accuses nobody.
///
/// A server that answers is also judged by its work: it is passed over while it is sick, gets no plans,
/// decodes nothing, alone misses the upper node, or is cut off from the owner.
///
/// A site that has lost one of its first two may be *crowded*: it is refused for cores, and a member of its
/// pair has other sites. It then ranks a server with less load in that one's place, until the first two are
/// back.
class PairChooser {
 public:
  PairChooser(protocol::Context& context, const SiteRoll& roll, Examiner& examiner);

  /// The pair stays, and moves to the new first two as it would to servers that have returned.
  void grow(const protocol::Placement& placement);

  void on_presence(const node::Datagram& datagram, const protocol::Presence& presence);
  /// The server has tried a whole block.
  void on_decoding(NodeId server, bool passed);
  /// An attempt had no verdict by its deadline.
  void on_miss();
  void on_refusal_for_cores() { refused_ = slot_; }
  /// Settles the pair for a new plan, and probes the servers that might join it.
  protocol::PlanHeader start_plan(Slot slot, protocol::Outbox& outbox);
  /// Before `start_plan`. A server with no partner acknowledges nothing, but can decode kept samples again,
  /// which only an owner grants.
  void set_recalling(bool is_recalling) { is_recalling_ = is_recalling; }
  protocol::Pair pair() const { return {candidates_[owner_].id, candidates_[standby_].id}; }
  /// The server that last left the pair alive, for as long as a member may lack soft state that it has.
  NodeId former_member() const;

 private:
  struct Candidate {
    NodeId id;
    protocol::Presence last{.heard = slot_at(kLongAgo)};
    int unanswered = 0;
    int plans_cut_off = 0;  ///< in a row, while it missed the upper node and another did not
    int failures = 0;       ///< of its decoder, less a few for each pass
    Slot failing_until = slot_at(kLongAgo);
    int plans_behind = 0;                  ///< in a row, while it was a member and had not caught up
    Slot lacks_until = slot_at(kLongAgo);  ///< soft state from before it joined, which no plan need name
    Slot joined = slot_at(kLongAgo);
    Slot on_trial_since = slot_at(kNever);  ///< it was taken for a probe's answer, and has echoed no plan yet
    bool fell_silent = false;               ///< that is why it last left the pair
    Slot backoff = 0;
    Slot planless_until = slot_at(kLongAgo);
  };
  /// From the most welcome in a pair to the least. Any is better than no server.
  enum class Standing : std::uint8_t { kGood, kFailing, kAcrossCut, kSick, kPoor, kLeaving, kPlanless };

  bool answers(std::size_t rank) const;
  bool is_fit(std::size_t rank) const;
  Standing standing(std::size_t rank) const;
  Standing standing_as_owner(std::size_t rank) const;
  bool has_caught_up(std::size_t rank) const;
  /// Whether the standby serves well enough to be kept for soft state that the owner may lack.
  bool needs_standby() const;
  bool is_good(std::size_t rank) const { return standing(rank) == Standing::kGood; }
  bool is_apart(std::size_t rank, std::size_t other) const;
  /// The best fit server outside the domain of `taken`, or `otherwise`. Standing comes before rank.
  std::size_t best_beside(std::size_t taken, std::size_t otherwise) const;
  /// Returns whether to look for servers that hear the upper node.
  bool compare_hearing();
  void note_soft_state();
  void watch_pair();
  bool is_cut_from_owner(std::size_t rank) const;
  void leave_small_part();
  void note_change(protocol::Pair before);
  void rerank(std::span<const NodeId> ranking);
  /// Returns whether to look for a server with less load.
  bool leave_crowd();
  void move_off();
  void take_lone_owner();
  void choose();
  void probe(std::size_t rank, protocol::Outbox& outbox) const;

  protocol::Context& context_;
  const SiteRoll& roll_;
  Examiner& examiner_;
  std::vector<NodeId> placed_;         ///< the Placement's ranking
  std::vector<Candidate> candidates_;  ///< all servers, by rank
  int overdue_;                        ///< unanswered plans after which the site looks for another server
  int gone_;                           ///< and after which it takes one
  std::size_t owner_ = 0;
  std::size_t standby_ = 1;
  std::size_t swept_ = 0;
  NodeId former_;
  int plans_split_ = 0;  ///< in a row, while both of the pair answered and the standby missed the owner
  bool is_recalling_ = false;
  Slot refused_ = slot_at(kLongAgo);     ///< for cores
  Slot left_crowd_ = slot_at(kLongAgo);  ///< when the ranking last changed for that
  Slot slot_ = slot_at(kLongAgo);
  Slot soft_state_until_ = slot_at(kLongAgo);  ///< that of the last attempt that failed
  Slot settled_from_ = slot_at(kLongAgo);
  Slot first_plan_ = slot_at(kNever);
  Slot found_fit_ = slot_at(kLongAgo);  ///< when a fit server last answered
  Nanos delay_from_owner_ = protocol::PlanHeader::kNoDelay;
};

}  // namespace ranpool::ru
