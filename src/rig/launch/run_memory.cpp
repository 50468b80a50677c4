#include "rig/launch/run_memory.h"

#include "rig/assembly/assembly.h"

namespace ranpool::rig {
namespace {

using daemon::Part;

constexpr Part kCapture = Part::kFirstOfAnyOther;
constexpr Part part_of_port(std::size_t port) {
  return static_cast<Part>(static_cast<std::size_t>(kCapture) + 1 + port);
}

const live::Descriptor& laid_out(const Scenario& scenario, const live::Descriptor& file) {
  daemon::PartTable table(file);
  const auto provide_all = [&](const std::vector<daemon::Need>& needs) {
    for (const daemon::Need& need : needs) provide(table, need);
  };
  provide_all(daemon::common_needs(scenario.settings));
  for (const NodeId node : all_nodes(scenario.settings)) {
    provide_all(daemon::own_needs(scenario.settings, scenario.time_scale.value_or(1), node,
                                  surviving_bytes(scenario, node)));
  }
  provide_all(switch_needs(scenario, CaptureOptions::kMostBytes));
  return file;
}

}  // namespace

std::vector<daemon::Need> switch_needs(const Scenario& scenario, std::size_t capture_bytes) {
  std::vector<daemon::Need> needs = {
      {NodeId::the_switch(), kCapture, CaptureBuffer::memory_for(capture_bytes)}};
  for (std::size_t port = 0; port < kMaxSwitchPorts; ++port)
    needs.push_back({NodeId::the_switch(), part_of_port(port), PortStats::bytes_for(scenario.duration)});
  return needs;
}

PortStats port_stats(const daemon::NodeMemory& memory, std::size_t port) {
  return PortStats(memory.part(NodeId::the_switch(), part_of_port(port)));
}

CaptureBuffer capture_of(const daemon::NodeMemory& memory) {
  return CaptureBuffer(memory.part(NodeId::the_switch(), kCapture));
}

RunMemory::RunMemory(const Scenario& scenario, const live::Descriptor& file)
    : NodeMemory(laid_out(scenario, file)) {}

}  // namespace ranpool::rig
