#pragma once

#include <functional>
#include <string>
#include <vector>

#include "live/clock.h"

namespace ranpool::rig {

/// Finds the thread of the rig that was busiest for a while, so that a run which it held back says so.
class RigLoad {
 public:
  /// Long enough that a stall of the host does not fill it.
  static constexpr live::WallNanos kWindow = live::kWallSecond / 5;

  /// `busy` gives the thread's busy time so far.
  void watch(std::string name, std::function<live::WallNanos()> busy);
  /// While `is_paused`, the window starts afresh.
  void sample(live::WallNanos now, bool is_paused = false);

  /// Empty before the first whole window.
  const std::string& busiest() const { return busiest_; }
  /// Of its busiest window.
  double busy_share() const { return share_; }

 private:
  struct Thread {
    std::string name;
    std::function<live::WallNanos()> busy;
    live::WallNanos sampled = 0;
  };

  std::vector<Thread> threads_;
  live::WallNanos sampled_at_ = 0;
  std::string busiest_;
  double share_ = 0;
};

}  // namespace ranpool::rig
