#include "rig/launch/run_memory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/random.h"
#include "history/digest.h"
#include "rig/assembly/assembly.h"

namespace ranpool::rig {
namespace {

// The largest page size in use.
constexpr std::size_t kAlignment = 65'536;

// Raise it in a release that changes what a node keeps, or how: Control, the ring, or a surviving state.
constexpr std::uint64_t kLayoutVersion = 2;

// Enough for about a second of overload, in which every user is refused again and again, with no drain.
// Stretched time fills a ring more slowly.
std::size_t ring_capacity(const Scenario& scenario, NodeKind kind) {
  constexpr double kPerCarrier = 2 << 20;
  constexpr double kLeast = 1 << 20;
  constexpr double kMost = 64 << 20;
  // More than one machine carries at true time, so a network this large is stretched or on several.
  constexpr double kManyCarriers = 512;
  const protocol::Settings& settings = scenario.settings;
  const int nodes = kind == NodeKind::kServer ? settings.servers : settings.uppers;
  const int carriers = kind == NodeKind::kSite     ? settings.carriers_per_site
                       : kind == NodeKind::kSwitch ? 0
                                                   : settings.carriers() / nodes;
  const double slowness = std::max(scenario.time_scale.value_or(1), settings.carriers() / kManyCarriers);
  return static_cast<std::size_t>(std::clamp(carriers * kPerCarrier / slowness, kLeast, kMost));
}

std::uint64_t digest_of(std::string_view text) {
  return history::digest({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

}  // namespace

std::vector<NodeId> all_nodes(const protocol::Settings& settings) {
  std::vector<NodeId> nodes;
  for (const auto& [kind, count] : {std::pair{NodeKind::kServer, settings.servers},
                                    {NodeKind::kSite, settings.sites},
                                    {NodeKind::kUpper, settings.uppers},
                                    {NodeKind::kSwitch, 1}}) {
    for (int index = 0; index < count; ++index) nodes.emplace_back(kind, index);
  }
  return nodes;
}

MemoryLayout::MemoryLayout(const Scenario& scenario) {
  const auto next = [this](std::size_t bytes) {
    return Extent{std::exchange(size, size + (bytes + kAlignment - 1) / kAlignment * kAlignment), bytes};
  };
  front = next(sizeof(Stamp));
  for (const NodeId node : all_nodes(scenario.settings)) {
    nodes[node] = {next(sizeof(RunMemory::Control)), next(sizeof(node::Counters)),
                   next(history::Ring::bytes_for(ring_capacity(scenario, node.kind()))),
                   next(node.kind() == NodeKind::kSwitch ? 0 : surviving_bytes(scenario, node))};
  }
  capture = next(CaptureBuffer::memory_for(CaptureOptions::kMostBytes));
  // Last, so that a new duration moves nothing else.
  for (Extent& stats : port_stats) stats = next(PortStats::bytes_for(scenario.duration));
}

MemoryLayout::Stamp MemoryLayout::stamp(live::WallNanos epoch) const {
  Stamp stamp{.epoch = epoch, .program = kLayoutVersion};
  for (const node::CounterInfo& counter : node::kCounterInfo)
    stamp.program = mix(stamp.program, digest_of(counter.name));
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  stamp.boot = digest_of(boot_id);
  for (const auto& [node, parts] : nodes)
    stamp.network = mix(mix(mix(stamp.network, node.raw()), parts.ring.size), parts.surviving.size);
  return stamp;
}

std::vector<MemoryLayout::Extent> MemoryLayout::touched_by(const std::vector<NodeId>& hosted) const {
  std::vector<Extent> extents = {front};
  // It keeps the pool map's orders for other nodes too.
  for (const auto& [node, parts] : nodes) extents.push_back(parts.control);
  for (const NodeId node : hosted) {
    const Parts& parts = nodes.at(node);
    extents.insert(extents.end(), {parts.counters, parts.ring, parts.surviving});
    if (node.kind() != NodeKind::kSwitch) continue;
    extents.push_back({capture.offset, CaptureBuffer::memory_for(0)});
    extents.insert(extents.end(), port_stats.begin(), port_stats.end());
  }
  std::erase_if(extents, [](const Extent& extent) { return extent.size == 0; });
  return extents;
}

RunMemory::RunMemory(const Scenario& scenario, const live::Descriptor& file) : layout_(scenario) {
  struct stat status {};
  live::checked(fstat(file.number(), &status), "fstat");
  if (static_cast<std::size_t>(status.st_size) < layout_.size) {
    live::checked(ftruncate(file.number(), static_cast<off_t>(layout_.size)),
                  "cannot size the nodes' memory");
  }
  mapping_ = std::make_unique<live::Mapping>(layout_.size, file);
}

std::atomic<live::WallNanos>& RunMemory::epoch() const {
  return *reinterpret_cast<std::atomic<live::WallNanos>*>(bytes(layout_.front).data());
}

RunMemory::Control& RunMemory::control(NodeId node) const {
  return *reinterpret_cast<Control*>(bytes(layout_.nodes.at(node).control).data());
}

node::Counters& RunMemory::counters(NodeId node) const {
  return *reinterpret_cast<node::Counters*>(bytes(layout_.nodes.at(node).counters).data());
}

history::Ring RunMemory::ring(NodeId node) const { return history::Ring(bytes(layout_.nodes.at(node).ring)); }
MutableBytes RunMemory::surviving(NodeId node) const { return bytes(layout_.nodes.at(node).surviving); }
PortStats RunMemory::port_stats(std::size_t port) const {
  return PortStats(bytes(layout_.port_stats.at(port)));
}

}  // namespace ranpool::rig
