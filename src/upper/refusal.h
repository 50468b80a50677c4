#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "node/known_map.h"

namespace ranpool::upper {

/// When an upper node that has failed with a site tries again. Times are as Boots::now.
class Refusal {
 public:
  /// The operator's. After new ones it tries at once.
  struct Words {
    std::uint64_t adoption = 0;
    node::MapVersion version = 0;
    bool operator==(const Words&) const = default;
  };

  /// `is_served` is as in `bars`.
  void note_try(bool is_served) { has_fenced_ = is_served; }
  /// Returns whether it is the first since the node last served the site.
  bool note_failure(node::Term term, const Words& words, Slot now, bool is_stall) {
    // A node may resume each time, and fail only later.
    if (now - at_ > rest_ + 2 * kLongestTruce) failures_ = stalls_ = 0;
    // The time for which it has served since is taken off.
    const Slot served = stands() ? 0 : now - ended_;
    failing_for_ = failures_ == 0 ? 0 : std::max<Slot>(failing_for_ + (now - at_ - served) - served, 0);
    // Each try writes to the store, which may keep every revision. So they grow rare: under 500 in a year.
    rest_ = std::max(is_stall ? patience() : 0, failing_for_ / 32);
    const int fenced = std::exchange(has_fenced_, false) ? 1 : 0;
    truce_ = failures_ == 0 ? kFirstTruce : std::min(truce_ << fenced, kLongestTruce);
    doublings_ = std::min(failures_++, kMostDoublings);
    stalls_ += is_stall ? 1 : 0;
    at_ = now;
    words_ = words;
    return std::exchange(term_, term) == 0;
  }
  void end(Slot now) {
    if (std::exchange(term_, 0) != 0) ended_ = now;
  }

  bool stands() const { return term_ != 0; }
  bool is_of(node::Term term) const { return term_ == term; }
  /// Whether the operator has something to mend. Another node that has the site soon after may only be trying
  /// too.
  bool pages(const Words& words, Slot now, bool is_wanted) const {
    return stands() && words == words_ && (is_wanted || now - at_ <= kLongestPause + kFirstPause);
  }
  /// A try fences the site's holder, so one that serves is left in peace for far longer.
  bool bars(const Words& words, Slot now, bool is_served) const {
    const Slot pause = is_served ? truce_ : std::min(kFirstPause << doublings_, kLongestPause);
    return stands() && words == words_ && now - at_ < std::max(pause, rest_);
  }
  /// For how long the application may stall. It grows, so that one which is as slow on every node gets done.
  Slot patience() const { return stalls_ < kMostDoublings ? kFirstPatience << stalls_ : slot_at(kNever); }

 private:
  static constexpr int kMostDoublings = 7;
  static constexpr Slot kFirstPause = slot_at(millis(250));
  static constexpr Slot kLongestPause = slot_at(millis(2000));
  static constexpr Slot kFirstPatience = slot_at(millis(3000));
  static constexpr Slot kFirstTruce = slot_at(millis(4000));
  static constexpr Slot kLongestTruce = kFirstTruce << kMostDoublings;

  node::Term term_ = 0;  ///< in which it failed
  Words words_;
  Slot at_ = 0;
  Slot ended_ = 0;
  Slot failing_for_ = 0;
  Slot rest_ = 0;  ///< the least pause. After a stall, the other nodes thus come first
  Slot truce_ = kFirstTruce;
  bool has_fenced_ = false;  ///< a node that served, with its latest try
  int failures_ = 0;
  int doublings_ = 0;
  int stalls_ = 0;
};

}  // namespace ranpool::upper
