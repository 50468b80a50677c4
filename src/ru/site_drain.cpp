#include "ru/site_drain.h"

namespace ranpool::ru {

void SiteDrain::tick() {
  const node::Duty::Order order = duty_.order();
  const bool leaving = node::Duty::is_to_leave(order);
  const Run& run = custody_.run();
  if (run.is_sealed() && !leaving) custody_.begin_next_run();
  mac_.set_barred(leaving || !run.is_serving());
  if (leaving && run.is_serving() && !mac_.has_open_blocks()) custody_.try_to_seal();
  if (leaving && run.is_seal_recorded() && custody_.is_all_safe()) duty_.report_left(order);
  const bool left = duty_.has_left();
  if (left && is_removed()) mac_.dismiss_users();
  custody_.set_silent(left && is_removed());
  context_.counters.set(node::Counter::draining, leaving && !left ? 1 : 0);
  context_.counters.set(node::Counter::out_of_service, left ? 1 : 0);
}

bool SiteDrain::is_removed() {
  const node::KnownMap& map = context_.host.known_map();
  if (const std::uint64_t changes = map.changes(); std::exchange(map_changes_, changes) != changes)
    is_removed_ = map.members().of(context_.self).is_out;
  return is_removed_;
}

}  // namespace ranpool::ru
