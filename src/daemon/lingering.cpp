#include "daemon/lingering.h"

#include <algorithm>

namespace ranpool::daemon {
namespace {

using node::Counter;

constexpr live::WallNanos kLook = live::kWallSecond / 200;
// A block's four transmissions take 14 ms, and it may need them more than once.
constexpr Nanos kQuiet = millis(40);

}  // namespace

bool has_unsynced_blocks(const node::Counters& counters) {
  return std::ranges::any_of(
      std::array{Counter::held_blocks, Counter::unsafe_users, Counter::stray_blocks, Counter::kept_bytes},
      [&](Counter gauge) { return counters.get(gauge) != 0; });
}

bool leaves_blocks_unsynced(const node::Counters& counters) {
  if (counters.get(Counter::stops_unsynced) > 0) return true;
  return counters.get(Counter::sites_serving) == 0 &&
         (counters.get(Counter::unsynced_blocks) > 0 || counters.get(Counter::held_blocks) > 0);
}

Lingering::Lingering(const std::atomic<bool>& asked, const NodeMemory& memory,
                     const std::vector<NodeId>& nodes, live::Timebase timebase, std::int64_t replaced,
                     std::function<void()> on_asked, std::function<bool()> must_stop)
    : stop_(asked.load()), memory_(memory), nodes_(nodes), timebase_(timebase), replacements_(replaced) {
  // The last life may have been killed while it lingered.
  unbar_sites();
  thread_ = std::jthread([this, &asked, on_asked = std::move(on_asked),
                          must_stop = std::move(must_stop)](const std::stop_token& ended) {
    const auto is_over = [&] { return (are_replaced() && has_handed_over()) || must_stop(); };
    for (; !asked && !ended.stop_requested() && !is_over(); live::sleep_for(kLook)) is_quiet();
    if (asked) on_asked();
    if (!is_over()) linger(ended);
    stop_ = true;
  });
}

Lingering::~Lingering() {
  thread_ = {};
  unbar_sites();
}

void Lingering::unbar_sites() {
  for (const NodeId node : nodes_) memory_.control(node).duty.forget_stop();
}

std::int64_t Lingering::sum(Counter counter) const {
  std::int64_t total = 0;
  for (const NodeId node : nodes_) total += memory_.counters(node).get(counter);
  return total;
}

bool Lingering::has_handed_over() {
  if (nodes_.front().kind() == NodeKind::kUpper) return true;
  // Its other sites stop with it.
  bar_sites();
  if (std::ranges::all_of(nodes_, [&](NodeId node) { return memory_.control(node).duty.has_left(); }))
    return true;
  const std::int64_t left = sum(Counter::held_blocks) + sum(Counter::kept_bytes);
  if (left < least_left_) {
    least_left_ = left;
    last_progress_ = live::monotonic_now();
  }
  const bool is_on_disk = sum(Counter::spool_bytes) > 0 && sum(Counter::spool_lag_ns) == 0;
  const bool would_drop =
      sum(Counter::held_blocks) > 0 ? !is_on_disk : left > 0 && sum(Counter::state_unsaved) > 0;
  return !would_drop &&
         live::monotonic_now() > last_progress_ + std::max(kLongestStall, timebase_.wall_span(kLongest));
}

void Lingering::linger(const std::stop_token& ended) {
  bar_sites();
  const live::WallNanos end = live::wall_now() + std::min(timebase_.wall_span(kLongest), kLongestOnTheWall);
  while (!ended.stop_requested() && live::wall_now() < end && !is_quiet()) live::sleep_for(kLook);
}

void Lingering::bar_sites() {
  for (const NodeId node : nodes_) {
    if (node.kind() == NodeKind::kSite) memory_.control(node).duty.leave_to_stop();
  }
}

bool Lingering::is_quiet() {
  const NodeId first = nodes_.front();
  if (memory_.air_time(first, timebase_) < 0) return true;
  const Nanos now = timebase_.now();
  if (first.kind() == NodeKind::kSite) {
    return std::ranges::all_of(nodes_, [&](NodeId site) {
      return memory_.control(site).duty.has_left() || memory_.counters(site).get(Counter::joining) > 0;
    });
  }
  const node::Counters& counters = memory_.counters(first);
  // The switch emulator cannot tell whose traffic is the last.
  if (first.kind() == NodeKind::kSwitch) return false;
  const std::int64_t work = counters.get(Counter::code_blocks_decoded) + counters.get(Counter::delivered);
  if (std::exchange(work_, work) != work || counters.get(Counter::held_blocks) > 0 ||
      counters.get(Counter::unsynced_blocks) > 0 || counters.get(Counter::sites_serving) > 0) {
    last_work_ = now;
  }
  return counters.get(Counter::out_of_service) > 0 || now > last_work_ + kQuiet;
}

}  // namespace ranpool::daemon
