#include "daemon/lingering.h"

#include <algorithm>

namespace ranpool::daemon {
namespace {

using node::Counter;

constexpr live::WallNanos kLook = live::kWallSecond / 200;
// A block's four transmissions take 14 ms, and it may need them more than once.
constexpr Nanos kQuiet = millis(40);

}  // namespace

Lingering::Lingering(const std::atomic<bool>& asked, const NodeMemory& memory,
                     const std::vector<NodeId>& nodes, live::Timebase timebase,
                     std::function<void()> on_asked, std::function<bool()> must_stop)
    : stop_(asked.load()), memory_(memory), nodes_(nodes), timebase_(timebase) {
  // The last life may have been killed while it lingered.
  unbar_sites();
  thread_ = std::jthread([this, &asked, on_asked = std::move(on_asked),
                          must_stop = std::move(must_stop)](const std::stop_token& ended) {
    const auto is_over = [&] { return are_replaced() || must_stop(); };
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

std::int64_t Lingering::replacements() const {
  std::int64_t sum = 0;
  for (const NodeId node : nodes_) sum += memory_.counters(node).get(Counter::replaced);
  return sum;
}

void Lingering::linger(const std::stop_token& ended) {
  bar_sites();
  const live::WallNanos end = live::wall_now() + std::min(timebase_.wall_span(kLongest), kLongestOnTheWall);
  while (!ended.stop_requested() && live::wall_now() < end && !is_quiet()) {
    live::sleep_for(kLook);
    // A pool map that arrives now, such as a restarted site's first, orders the site to serve.
    bar_sites();
  }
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
      counters.get(Counter::unsynced_blocks) > 0) {
    last_work_ = now;
  }
  return counters.get(Counter::out_of_service) > 0 || now > last_work_ + kQuiet;
}

}  // namespace ranpool::daemon
