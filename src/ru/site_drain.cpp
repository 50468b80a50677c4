#include "ru/site_drain.h"

namespace ranpool::ru {

void SiteDrain::tick() {
  const node::Duty::Order order = duty_.order();
  const bool leaving = node::Duty::is_to_leave(order);
  if (had_left_ && !leaving) custody_.rejoin();
  mac_.set_barred(leaving || custody_.is_joining() || custody_.view().says_drained());
  // A removed site is never welcomed, and its upper node ends its users without it.
  const bool is_settled = !custody_.may_have_orphans() || custody_.is_removed();
  if (leaving && is_settled && !mac_.has_open_blocks() && custody_.is_all_safe()) duty_.report_left(order);
  const bool left = duty_.has_left();
  had_left_ = left || (had_left_ && leaving);
  if (left && custody_.is_removed() && !custody_.is_joining()) mac_.dismiss_users();
  context_.counters.set(node::Counter::draining, leaving && !left ? 1 : 0);
  context_.counters.set(node::Counter::out_of_service, left ? 1 : 0);
}

}  // namespace ranpool::ru
