#include "upper/calls.h"

namespace ranpool::upper {

Calls& Calls::of(int site) {
  if (!application_.unsynced_of(site)) return *this;
  std::unique_ptr<Calls>& its = sites_[site];
  if (!its) its = std::make_unique<Calls>(context_, application_);
  return *its;
}

void Calls::look() {
  // A long sync ends all at once, and its confirmations must not take the next slots' time.
  constexpr Number kCatchUpPerSlot = 1024;
  Number left = follow(application_.unsynced(context_.now), kCatchUpPerSlot);
  for (const auto& [site, its] : sites_)
    left +=
        its->follow(application_.unsynced_of(site).value_or(its->last_), kCatchUpPerSlot / sites_.size() + 1);
  context_.counters.set(node::Counter::unsynced_blocks, static_cast<std::int64_t>(left));
}

Calls::Number Calls::follow(Number unsynced, Number catch_up) {
  unsynced = std::min(unsynced, last_);
  const Number synced = context_.planted(protocol::PlantedBug::kConfirmUnsynced) ? last_ : last_ - unsynced;
  RANPOOL_INVARIANT(context_, "no call counts as synced before the application's word",
                    synced + unsynced <= last_);
  const Number most = 2 * (last_ - std::exchange(last_seen_, last_)) + catch_up;
  synced_ = std::clamp(synced, synced_, synced_ + most);
  return last_ - synced_;
}

}  // namespace ranpool::upper
