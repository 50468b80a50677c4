#include "daemon/state/node_memory.h"

#include <algorithm>
#include <cstring>
#include <sstream>

namespace ranpool::daemon {
namespace {

// A file may outlast many releases.
constexpr std::size_t kControlBytes = 256;
static_assert(sizeof(NodeMemory::Control) <= kControlBytes);

std::vector<std::uint8_t> counter_names() {
  std::vector<std::uint8_t> names;
  for (const node::CounterInfo& counter : node::kCounterInfo) {
    names.insert(names.end(), counter.name.begin(), counter.name.end());
    names.push_back(' ');
  }
  return names;
}

// Counters begin with their values. A crash in here costs the counts, and never mixes them up.
PartTable::Extent provide_counters(PartTable& table, NodeId node) {
  const std::vector<std::uint8_t> names = counter_names();
  const std::vector<std::uint8_t> old_names = table.read(node, Part::kCounterNames);
  const auto found = table.find(node, Part::kCounters);
  if (found && found->size == sizeof(node::Counters) && old_names == names) return *found;

  const std::vector<std::uint8_t> old = table.read(node, Part::kCounters);
  std::array<std::int64_t, node::kCounterInfo.size()> values{};
  std::istringstream words(std::string(old_names.begin(), old_names.end()));
  std::size_t at = 0;
  for (std::string name; words >> name && at + sizeof values[0] <= old.size(); at += sizeof values[0]) {
    const auto* same = std::ranges::find(node::kCounterInfo, name, &node::CounterInfo::name);
    if (same != node::kCounterInfo.end())
      std::memcpy(&values.at(same - node::kCounterInfo.begin()), &old[at], sizeof values[0]);
  }
  if (found) table.adopt(node, Part::kCounterNames, {});
  const auto extent = table.add(node, Part::kCounters, sizeof(node::Counters),
                                {reinterpret_cast<const std::uint8_t*>(values.data()), sizeof values});
  table.add(node, Part::kCounterNames, names.size(), names);
  return extent;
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

// Enough for about a second of overload, in which every user is refused again and again, with no drain.
// Stretched time fills a ring more slowly.
std::size_t ring_bytes(const protocol::Settings& settings, double time_scale, NodeKind kind) {
  constexpr double kPerCarrier = 2 << 20;
  constexpr double kLeast = 1 << 20;
  constexpr double kMost = 64 << 20;
  // More than one machine carries at true time, so a network this large is stretched or on several.
  constexpr double kManyCarriers = 512;
  const int nodes = kind == NodeKind::kServer ? settings.servers : settings.uppers;
  const int carriers = kind == NodeKind::kSite     ? settings.carriers_per_site
                       : kind == NodeKind::kSwitch ? 0
                                                   : settings.carriers() / nodes;
  const double slowness = std::max(time_scale, settings.carriers() / kManyCarriers);
  return history::Ring::bytes_for(
      static_cast<std::size_t>(std::clamp(carriers * kPerCarrier / slowness, kLeast, kMost)));
}

std::vector<Need> own_needs(const protocol::Settings& settings, double time_scale, NodeId node,
                            std::size_t surviving_bytes) {
  const int carriers = node.kind() == NodeKind::kSite    ? settings.carriers_per_site
                       : node.kind() == NodeKind::kUpper ? settings.carriers()
                                                         : 0;
  return {{node, Part::kCounters, sizeof(node::Counters)},
          {node, Part::kCarrierCounters, carriers * sizeof(node::CarrierCounters)},
          {node, Part::kRing, ring_bytes(settings, time_scale, node.kind())},
          {node, Part::kSurviving, surviving_bytes}};
}

std::vector<Need> common_needs(const protocol::Settings& settings) {
  std::vector<Need> needs;
  for (const NodeId node : all_nodes(settings)) needs.push_back({node, Part::kControl, kControlBytes});
  return needs;
}

PartTable::Extent provide(PartTable& table, const Need& need) {
  if (need.part == Part::kCounters) return provide_counters(table, need.node);
  const auto found = table.find(need.node, need.part);
  // A ring of any size will do, and holds what is not on the disk yet.
  if (found && (found->size == need.size || need.part == Part::kRing)) return *found;
  const bool survives = found && need.part == Part::kSurviving;
  // A site's third copies may lie anywhere in what it had.
  if (survives && found->size > need.size && need.node.kind() == NodeKind::kSite) return *found;
  return table.add(
      need.node, need.part, need.size,
      survives && found->size < need.size ? table.read(need.node, need.part) : std::vector<std::uint8_t>{});
}

NodeMemory::NodeMemory(const live::Descriptor& file)
    : table_(file), mapping_(std::make_unique<live::Mapping>(table_.end(), file)) {}

std::atomic<live::WallNanos>& NodeMemory::epoch() const {
  return *reinterpret_cast<std::atomic<live::WallNanos>*>(mapping_->bytes().data());
}

NodeMemory::Control& NodeMemory::control(NodeId node) const {
  return *reinterpret_cast<Control*>(part(node, Part::kControl).data());
}

node::Duty& NodeMemory::duty(NodeId node) const {
  if (table_.find(node, Part::kControl)) return control(node).duty;
  const std::scoped_lock lock(added_->lock);
  return added_->duties[node];
}

Nanos NodeMemory::air_time(NodeId node, const live::Timebase& timebase) const {
  const Nanos own = control(node).clock.at(timebase.steady());
  return node::AirClock::is_set(own) ? own : timebase.now() + timebase.host_lead();
}

node::Counters& NodeMemory::counters(NodeId node) const {
  return *reinterpret_cast<node::Counters*>(part(node, Part::kCounters).data());
}

std::function<node::CarrierCounters&(CarrierId)> NodeMemory::carrier_counters(NodeId node) const {
  const MutableBytes bytes = part(node, Part::kCarrierCounters);
  const std::span saved(reinterpret_cast<node::CarrierCounters*>(bytes.data()),
                        bytes.size() / sizeof(node::CarrierCounters));
  return [saved, node, added = added_.get()](CarrierId carrier) -> node::CarrierCounters& {
    if (node.kind() == NodeKind::kSite || carrier < saved.size()) return saved[carrier % saved.size()];
    const std::scoped_lock lock(added->lock);
    return added->carriers[carrier];
  };
}

MutableBytes NodeMemory::part(NodeId node, Part which) const {
  const auto extent = table_.find(node, which);
  if (!extent) throw std::logic_error("the state lacks a part of " + node.name());
  return mapping_->bytes().subspan(extent->offset, extent->size);
}

}  // namespace ranpool::daemon
