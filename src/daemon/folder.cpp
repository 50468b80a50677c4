#include "daemon/folder.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "base/error.h"
#include "history/file.h"
#include "protocol/pool_map.h"

namespace ranpool::daemon {

namespace fs = std::filesystem;

void replace_file(const fs::path& file, std::string_view text) {
  const fs::path draft = fs::path(file).replace_extension("draft");
  const history::File out(draft, history::File::Mode::kReplace);
  out.write(0, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  out.sync();
  fs::rename(draft, file);
}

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

int queues_of(const protocol::Settings& settings, NodeId node) {
  return node.kind() == NodeKind::kServer ? settings.shards + 1 : 1;
}

void place_on_hosts(protocol::Settings& settings, const std::vector<std::string>& hosts) {
  settings.server_hosts.clear();
  const auto distinct = std::set(hosts.begin(), hosts.end()).size();
  const bool is_trial = distinct == 1 && (hosts[0] == "localhost" || hosts[0].starts_with("127."));
  if (is_trial || distinct == hosts.size()) return;
  for (const std::string& host : hosts)
    settings.server_hosts.push_back(static_cast<int>(std::ranges::find(hosts, host) - hosts.begin()));
  const protocol::PoolMap map(settings);
  for (int server = 0; server < settings.servers; ++server) map.standbys_of(NodeId::server(server));
}

void place_on_hosts(protocol::Settings& settings, const live::AddressBook& book) {
  std::vector<std::string> hosts;
  for (int index = 0; index < settings.servers; ++index) {
    // Servers that share a name still share a host.
    if (const auto name = book.unresolved.find(NodeId::server(index)); name != book.unresolved.end()) {
      hosts.push_back(name->second.substr(0, name->second.rfind(':')));
      continue;
    }
    const auto found = book.nodes.find(NodeId::server(index));
    // A spare will have a host of its own, or in a trial the one that there is.
    const bool is_trial = !book.nodes.empty() && book.nodes.begin()->second.is_loopback();
    hosts.push_back(found != book.nodes.end() ? live::Address{found->second.host, 0}.text()
                    : is_trial                ? live::Address{book.nodes.begin()->second.host, 0}.text()
                                              : NodeId::server(index).name());
  }
  place_on_hosts(settings, hosts);
}

void take_from_book(protocol::Settings& settings, const live::AddressBook& book) {
  settings.epoch = book.epoch;
  settings.time_scale = book.time_scale;
  settings.multicast = book.multicast ? std::uint64_t{book.multicast->host} << 16 | book.multicast->port : 0;
  settings.uplink_copies = book.uplink_copies();
  place_on_hosts(settings, book);
}

}  // namespace ranpool::daemon
