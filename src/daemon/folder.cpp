#include "daemon/folder.h"

#include <fstream>

#include "base/error.h"
#include "base/shortage.h"
#include "protocol/placement.h"

namespace ranpool::daemon {

namespace fs = std::filesystem;

std::string key_text(const node::Key& master, NodeId node) {
  return node::to_hex(node.kind() == NodeKind::kSite ? node::derive_site_key(master, node.index()) : master) +
         '\n';
}

node::Keyring read_keys(std::span<const fs::path> files, std::span<const NodeId> nodes, int site_count) {
  node::Keyring keys;
  for (const fs::path& path : files) {
    std::ifstream file(path);
    if (!file) throw_if_shortage(path.native());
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

int queues_of(const protocol::Settings& settings, NodeId node) {
  return node.kind() == NodeKind::kServer ? settings.shards + 1 : 1;
}

void place_on_hosts(protocol::Settings& settings, const std::vector<std::string>& hosts) {
  settings.server_hosts = dealing_of(hosts);
  if (settings.server_hosts.empty()) return;
  const protocol::Placement placement(settings);
  for (int server = 0; server < settings.servers; ++server) placement.standbys_of(NodeId::server(server));
}

void place_on_hosts(protocol::Settings& settings, const live::AddressBook& book, const Dealing& known) {
  place_on_hosts(settings, hosts_of_servers(book, settings.servers, known));
}

void take_from_book(protocol::Settings& settings, const live::AddressBook& book, const Dealing& known) {
  settings.epoch = book.epoch;
  settings.time_scale = book.time_scale;
  settings.multicast = book.multicast ? std::uint64_t{book.multicast->host} << 16 | book.multicast->port : 0;
  settings.uplink_copies = book.uplink_copies();
  place_on_hosts(settings, book, known);
}

}  // namespace ranpool::daemon
