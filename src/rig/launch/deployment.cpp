#include "rig/launch/deployment.h"

#include <algorithm>
#include <fstream>

#include "base/error.h"

namespace ranpool::rig {

namespace fs = std::filesystem;

std::string key_text(const node::Key& master, NodeId node) {
  return node::to_hex(node.kind() == NodeKind::kSite ? node::derive_site_key(master, node.index()) : master) +
         '\n';
}

node::Keyring read_keys(std::span<const fs::path> files, std::span<const NodeId> nodes, int site_count) {
  node::Keyring keys;
  for (const fs::path& path : files) {
    std::ifstream file(path);
    if (!file) throw InputError(path.string() + ": cannot read the key");
    for (std::string word; !nodes.empty() && file >> word; nodes = nodes.subspan(1)) {
      const std::optional<node::Key> key = node::key_from_hex(word);
      if (!key) throw InputError(path.string() + ": a key is 32 hexadecimal digits");
      if (nodes.front().kind() != NodeKind::kSite) return node::Keyring::derive(*key, site_count);
      keys.sites[nodes.front().index()] = *key;
    }
  }
  if (!nodes.empty()) throw InputError("there is no key for " + nodes.front().name());
  return keys;
}

int queues_of(const protocol::Settings& /*settings*/, NodeId /*node*/) { return 1; }

bool events_touch_office(const Scenario& scenario) {
  const auto has_office_node = [](const std::vector<NodeId>& nodes) {
    return std::ranges::any_of(nodes, [](NodeId node) { return node.kind() != NodeKind::kSite; });
  };
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    if (event.action == Event::Action::kImpair) return event.links != Event::Links::kFronthaul;
    return event.action == Event::Action::kPartition && has_office_node(event.nodes) &&
           (event.from.empty() || has_office_node(event.from));
  });
}

}  // namespace ranpool::rig
