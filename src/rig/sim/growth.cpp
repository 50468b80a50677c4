#include "rig/sim/growth.h"

#include "membership/pool_map.h"

namespace ranpool::rig::sim {
namespace {

using membership::PoolMap;
using protocol::Settings;

Settings before(const Event& apply, Settings settings) {
  const int uppers = settings.uppers;
  for (const NodeId node : apply.nodes) {
    int& count = node.kind() == NodeKind::kServer ? settings.servers
                 : node.kind() == NodeKind::kSite ? settings.sites
                                                  : settings.uppers;
    count = std::min(count, node.index());
  }
  // The rig deals its sites in turn, and an upper node comes no later than its first site.
  settings.uppers = std::max(settings.uppers, std::min(uppers, settings.sites));
  const auto cut = [](auto& list, std::size_t size) { list.resize(std::min(list.size(), size)); };
  cut(settings.each_carrier, settings.carriers());
  cut(settings.site_shards, settings.sites);
  cut(settings.site_weights, settings.sites);
  cut(settings.site_fibre, settings.sites);
  return settings;
}

}  // namespace

Growth::Growth(const Scenario& scenario) : final_(scenario.settings) {
  std::vector<Event> applies;
  std::ranges::copy_if(scenario.events, std::back_inserter(applies), &Event::is_an_apply);
  if (applies.empty()) return;
  std::ranges::stable_sort(applies, {}, &Event::start);
  std::deque<Settings> versions = {final_};
  for (; !applies.empty(); applies.pop_back()) versions.push_front(before(applies.back(), versions.front()));
  const auto founding = std::make_shared<const Settings>(versions.front());
  for (Settings& settings : versions) {
    settings.version = static_cast<std::uint32_t>(editions_.size());
    settings.founding = founding;
    settings.may_grow = true;
    editions_.emplace_back(settings, settings);
  }
}

std::uint32_t Growth::first_with(NodeId node) const {
  std::uint32_t version = 0;
  while (version + 1 < editions_.size() && node.index() >= PoolMap(settings(version)).count(node.kind()))
    ++version;
  return version;
}

std::vector<NodeId> Growth::known_in(std::uint32_t version, std::vector<NodeId> nodes) const {
  std::erase_if(nodes, [&](NodeId node) { return first_with(node) > version; });
  return nodes;
}

std::vector<NodeId> Growth::new_nodes() const {
  std::vector<NodeId> nodes;
  for (const NodeKind kind : {NodeKind::kServer, NodeKind::kSite, NodeKind::kUpper}) {
    for (int index = PoolMap(settings(0)).count(kind); index < PoolMap(final_).count(kind); ++index)
      nodes.emplace_back(kind, index);
  }
  return nodes;
}

}  // namespace ranpool::rig::sim
