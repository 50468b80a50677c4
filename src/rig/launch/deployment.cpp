#include "rig/launch/deployment.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "rig/check/run_facts.h"
#include "rig/launch/cores.h"
#include "rig/launch/layout.h"
#include "rig/launch/run_memory.h"

namespace ranpool::rig {

namespace fs = std::filesystem;

std::string key_text(const node::Key& master, NodeId node) {
  return node::to_hex(node.kind() == NodeKind::kSite ? node::derive_site_key(master, node.index()) : master) +
         '\n';
}

fs::path key_file(const fs::path& folder, NodeId node) {
  return folder / kKeyFolder / (node.kind() == NodeKind::kSite ? node.name() : "master");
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

void configure(const Scenario& scenario, const fs::path& folder, int first_port, double start_in_s) {
  int port = first_port;
  const auto next_address = [&] {
    if (port > UINT16_MAX) throw InputError(fmt::format("too few ports are left from {} up", first_port));
    return live::Address{.port = static_cast<std::uint16_t>(port++)};
  };
  live::AddressBook book;
  book.epoch = live::wall_now() + static_cast<live::WallNanos>(start_in_s * live::kWallSecond);
  book.time_scale = lay_out(scenario, usable_cores(), 0).time_scale;
  book.office_through_switch = events_touch_office(scenario);
  book.switch_uplink = {next_address()};
  book.switch_downlink = {next_address()};

  fs::create_directory(folder / kKeyFolder);
  fs::permissions(folder / kKeyFolder, fs::perms::owner_all);
  const node::Key master = node::random_key();
  for (const NodeId node : all_nodes(scenario.settings)) {
    if (node.kind() == NodeKind::kSwitch) continue;
    book.nodes[node] = next_address();
    if (!(std::ofstream(key_file(folder, node)) << key_text(master, node) << std::flush)) {
      throw std::runtime_error("cannot write " + key_file(folder, node).string());
    }
  }
  live::write_address_book(folder / kAddressBookFile, book);
  write_scenario(folder, scenario);
  RunFacts facts;
  facts.live = true;
  facts.time_scale = book.time_scale;
  write_run_facts(folder, facts);
}

}  // namespace ranpool::rig
