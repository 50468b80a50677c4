#include "rig/launch/rig_load.h"

#include <algorithm>
#include <utility>

namespace ranpool::rig {

void RigLoad::watch(std::string name, std::function<live::WallNanos()> busy) {
  threads_.push_back({std::move(name), std::move(busy)});
}

void RigLoad::sample(live::WallNanos now, bool is_paused) {
  if (is_paused) sampled_at_ = 0;
  if (sampled_at_ != 0 && now < sampled_at_ + kWindow) return;
  const live::WallNanos since = std::exchange(sampled_at_, now);
  for (Thread& thread : threads_) {
    const live::WallNanos before = std::exchange(thread.sampled, thread.busy());
    // A stalled turn is counted when it ends, and may be longer than the window.
    const double share =
        std::min(static_cast<double>(thread.sampled - before) / static_cast<double>(now - since), 1.0);
    if (since == 0 || share <= share_) continue;
    share_ = share;
    busiest_ = thread.name;
  }
}

}  // namespace ranpool::rig
