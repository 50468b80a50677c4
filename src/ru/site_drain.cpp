#include "ru/site_drain.h"

namespace ranpool::ru {
namespace {
// A process that is stopping waits 250 ms at most. Blocks that are still open then are left to the next run.
constexpr Slot kStopPatience = slot_at(millis(200));
}  // namespace

void SiteDrain::tick() {
  const node::Duty::Order order = duty_.order();
  const bool leaving = node::Duty::is_to_leave(order);
  const Run& run = custody_.run();
  if (run.is_sealed() && !leaving) custody_.begin_next_run();
  mac_.set_barred(leaving || !run.is_serving());
  stopping_for_ = node::Duty::is_to_stop(order) ? stopping_for_ + 1 : 0;
  if (leaving && run.is_serving() && (!mac_.has_open_blocks() || stopping_for_ > kStopPatience))
    custody_.try_to_seal();
  // No ledger takes a new run of a removed site, and one that has not served has nothing to seal.
  const bool is_over = run.phase() == Run::Phase::kServing ? run.is_seal_recorded() : is_removed();
  if (leaving && (is_over || run.is_replaced()) && custody_.has_handed_over()) duty_.report_left(order);
  const bool left = duty_.has_left();
  if (left && is_removed() && run.phase() != Run::Phase::kFresh) mac_.dismiss_users();
  custody_.set_silent(left && is_removed());
  // The exit status rests on this gauge, and the marks show neither strays nor the ACKs above them. A site
  // that is joining stops before it sees the order.
  if (custody_.is_all_safe()) {
    const bool is_unsafe = (leaving || !run.is_serving()) && !custody_.has_handed_over();
    context_.counters.set(node::Counter::unsafe_users, is_unsafe ? 1 : 0);
  }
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
