#include "rig/launch/progress.h"

#include <fmt/core.h>

#include <cstdio>

namespace ranpool::rig {
namespace {

using node::Counter;

constexpr int kRowsBetweenHeadings = 40;

std::string describe(const std::vector<Fault>& faults, Nanos from, Nanos to) {
  std::string text;
  for (const Fault& fault : faults) {
    const char* what = fault.action == Event::Action::kKill     ? "killed"
                       : fault.action == Event::Action::kReboot ? "rebooting"
                       : fault.action == Event::Action::kPause  ? "paused"
                       : fault.action == Event::Action::kDrain  ? "draining"
                                                                : "clock off";
    if (from <= fault.start && fault.start < to) text += fmt::format("  {} {}", fault.node.name(), what);
    if (from <= fault.end && fault.end < to) text += fmt::format("  {} back", fault.node.name());
  }
  return text;
}

}  // namespace

std::int64_t total(const RunMemory& memory, const protocol::Settings& settings, NodeKind kind,
                   Counter counter) {
  std::int64_t sum = 0;
  for (const NodeId node : all_nodes(settings)) {
    if (node.kind() == kind) sum += memory.counters(node).get(counter);
  }
  return sum;
}

ProgressTable::ProgressTable(const protocol::Settings& settings, const RunMemory& memory, double time_scale)
    : settings_(&settings), memory_(&memory), time_scale_(time_scale) {}

void ProgressTable::print_row(Nanos now, const std::vector<Fault>& faults) {
  const auto change = [this](NodeKind kind, Counter counter) {
    const std::int64_t sum = total(*memory_, *settings_, kind, counter);
    return sum - std::exchange(last_totals_[counter], sum);
  };
  const auto span = static_cast<double>(now - last_time_);
  const double mbps = static_cast<double>(change(NodeKind::kUpper, Counter::delivered_bytes)) * 8e3 / span;
  const double busy = static_cast<double>(change(NodeKind::kServer, Counter::busy_ns)) /
                      (span * time_scale_ * settings_->servers * settings_->cores_per_server);
  if (rows_++ % kRowsBetweenHeadings == 0) {
    fmt::print("   air s     acked   failed  refused   missed  up Mbit/s  slots down  pool busy\n");
  }
  fmt::print("{:8.3f} {:9} {:8} {:8} {:8} {:10.0f} {:11} {:9.0f}%{}\n", static_cast<double>(now) / 1e9,
             change(NodeKind::kSite, Counter::acked), change(NodeKind::kSite, Counter::failed),
             change(NodeKind::kSite, Counter::refused), change(NodeKind::kSite, Counter::missed), mbps,
             change(NodeKind::kSite, Counter::slots_aired), 100 * busy, describe(faults, last_time_, now));
  std::fflush(stdout);
  last_time_ = now;
}

}  // namespace ranpool::rig
