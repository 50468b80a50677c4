#include "upper/calls.h"

namespace ranpool::upper {

void Calls::look() {
  const Number unsynced = std::min<Number>(application_.unsynced(context_.now), last_);
  const Number synced = context_.planted(protocol::PlantedBug::kConfirmUnsynced) ? last_ : last_ - unsynced;
  RANPOOL_INVARIANT(context_, "no call counts as synced before the application's word",
                    synced + unsynced <= last_);
  // A long sync ends all at once, and its confirmations must not take the next slots' time.
  constexpr Number kCatchUpPerSlot = 1024;
  const Number most = 2 * (last_ - std::exchange(last_seen_, last_)) + kCatchUpPerSlot;
  synced_ = std::clamp(synced, synced_, synced_ + most);
  context_.counters.set(node::Counter::unsynced_blocks, static_cast<std::int64_t>(last_ - synced_));
}

}  // namespace ranpool::upper
