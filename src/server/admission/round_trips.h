#pragma once

#include <array>

#include "base/slot_counter.h"
#include "base/slot_ring.h"
#include "protocol/messages.h"

namespace ranpool::server {

/// The round trips that a server's sites report, from all of its shards at once.
///
/// One slow trip is a stall somewhere, so the quickest counts. But that may be a lie. So the sites form three
/// groups, and one that keeps being far quicker than the other two is left out. A server with only two
/// sites leaves one out while several sites of the whole pool report a queue.
class RoundTrips {
 public:
  using Group = std::uint8_t;
  static constexpr Group kGroups = 3;

  explicit RoundTrips(Slot slots) : pages_(slots) {}

  /// The site's shard keeps its `group`, which starts as any.
  void note(Slot slot, int site, Group& group, Nanos trip) {
    if (members_[group].last_site != site && !is_empty(group, slot)) {
      for (Group other = 0; other < kGroups; ++other) {
        if (is_empty(other, slot)) group = other;
      }
    }
    members_[group].last_site.store(site, std::memory_order_relaxed);
    members_[group].last_slot.store(slot, std::memory_order_relaxed);
    pages_[slot].promptness[group].raise(slot, SlotCounter::kMost - trip);
  }

  void note_queue(Slot slot, int site) {
    const auto [above_highest, inverse_of_lowest] = protocol::QueuedSites::only(site);
    pages_[slot].above_highest.raise(slot, above_highest);
    pages_[slot].inverse_of_lowest.raise(slot, inverse_of_lowest);
  }
  /// Of two slots, since plans come in bunches behind a queue.
  protocol::QueuedSites queued_until(Slot slot) const { return queued_in(slot).with(queued_in(slot - 1)); }
  void on_news(Slot slot, protocol::QueuedSites of_pool) {
    if (of_pool.are_several()) several_queued_.store(slot, std::memory_order_relaxed);
  }

  /// kNever if that slot has none to go by.
  Nanos quickest(Slot slot) const {
    const Ranking now = ranking_in(slot);
    int times_alone = 0;
    for (Slot earlier = slot - kLookBack; now.stands_alone() && earlier < slot; ++earlier) {
      const Ranking then = ranking_in(earlier);
      times_alone += then.first == now.first && then.second != 0 && then.stands_alone() ? 1 : 0;
    }
    const bool is_outvoted = times_alone >= kMostAlone && has_third_witness(slot);
    const std::int64_t promptness = is_outvoted ? now.second : now.best;
    return promptness == 0 ? kNever : SlotCounter::kMost - promptness;
  }

 private:
  /// Longer than a queue keeps a site from being heard.
  static constexpr Slot kLately = 32;
  /// An honest site is alone in a slot or two, when a queue begins or ends.
  static constexpr int kMostAlone = 3;
  static constexpr Slot kLookBack = 7;

  struct Ranking {
    Group first = 0;
    std::int64_t best = 0;
    std::int64_t second = 0;
    bool stands_alone() const { return best - second > kSlotTime / 4; }
  };
  struct alignas(64) Page {
    std::array<SlotCounter, kGroups> promptness;  ///< SlotCounter::kMost, less the trip
    SlotCounter above_highest;                    ///< these two as in protocol::QueuedSites
    SlotCounter inverse_of_lowest;
  };
  struct Members {
    std::atomic<int> last_site = 0;
    std::atomic<Slot> last_slot = slot_at(kLongAgo);
  };

  Ranking ranking_in(Slot slot) const {
    Ranking ranking;
    for (Group group = 0; group < kGroups; ++group) {
      const std::int64_t its = pages_[slot].promptness[group].get(slot);
      ranking = its > ranking.best ? Ranking{group, its, ranking.best}
                                   : Ranking{ranking.first, ranking.best, std::max(ranking.second, its)};
    }
    return ranking;
  }
  protocol::QueuedSites queued_in(Slot slot) const {
    return {static_cast<std::uint16_t>(pages_[slot].above_highest.get(slot)),
            static_cast<std::uint16_t>(pages_[slot].inverse_of_lowest.get(slot))};
  }
  bool has_third_witness(Slot slot) const {
    for (Group group = 0; group < kGroups; ++group) {
      if (is_empty(group, slot)) return several_queued_ >= slot - kMostAlone;
    }
    return true;
  }
  bool is_empty(Group group, Slot slot) const { return members_[group].last_slot < slot - kLately; }

  SlotRing<Page> pages_;
  alignas(64) std::array<Members, kGroups> members_;
  std::atomic<Slot> several_queued_ = slot_at(kLongAgo);
};

}  // namespace ranpool::server
