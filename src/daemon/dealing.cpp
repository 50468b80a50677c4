#include "daemon/dealing.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <span>

#include "base/shortage.h"
#include "daemon/folder.h"
#include "live/durable_file.h"
#include "protocol/fingerprint.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;
using Hosts = std::vector<std::string>;

// The fingerprint has 16 bits of a dealing, so more would often find a wrong one.
constexpr int kMostTries = 2000;

bool is_loopback(const std::string& host) { return host == "localhost" || host.starts_with("127."); }

/// Moves each of `unknown` to each other host in turn, and leaves the first dealing that fits in the
/// settings.
bool search(std::uint32_t fingerprint, protocol::Settings& settings, const Hosts& hosts,
            std::span<const std::string> unknown, int& tries) {
  if (unknown.empty()) {
    ++tries;
    settings.server_hosts = dealing_of(hosts);
    return protocol::fingerprint_of(settings) == fingerprint;
  }
  for (const std::string& host : std::set(hosts.begin(), hosts.end())) {
    if (tries >= kMostTries) return false;
    Hosts moved = hosts;
    std::ranges::replace(moved, unknown.front(), host);
    if (search(fingerprint, settings, moved, unknown.subspan(1), tries)) return true;
  }
  return false;
}

}  // namespace

Hosts hosts_of_servers(const live::AddressBook& book, int servers, const Dealing& known) {
  std::set<std::uint32_t> listed;
  for (const auto& [node, address] : book.nodes) {
    if (node.kind() == NodeKind::kServer) listed.insert(address.host);
  }
  const bool is_trial = listed.size() <= 1 && !book.nodes.empty() && book.nodes.begin()->second.is_loopback();
  Hosts hosts;
  for (int index = 0; index < servers; ++index) {
    // Servers that share a name still share a host.
    if (const auto name = book.unresolved.find(NodeId::server(index)); name != book.unresolved.end()) {
      hosts.push_back(name->second.substr(0, name->second.rfind(':')));
      continue;
    }
    const auto found = book.nodes.find(NodeId::server(index));
    // A spare will have a host of its own, or in a trial the one that there is.
    hosts.push_back(found != book.nodes.end() ? live::Address{found->second.host, 0}.text()
                    : is_trial                ? live::Address{book.nodes.begin()->second.host, 0}.text()
                                              : NodeId::server(index).name());
  }
  const auto is_unresolved = [&](int index) { return book.unresolved.contains(NodeId::server(index)); };
  // A trial's dealing is empty, so `known` cannot say that its servers are all on one host.
  std::set<std::string> resolved;
  for (int index = 0; index < servers; ++index) {
    if (!is_unresolved(index)) resolved.insert(hosts[index]);
  }
  if (known.empty() && resolved.size() == 1 && is_loopback(*resolved.begin()))
    std::ranges::fill(hosts, *resolved.begin());
  const int remembered = std::min(servers, static_cast<int>(known.size()));
  for (int index = 0; index < remembered; ++index) {
    for (int other = 0; other < remembered && is_unresolved(index); ++other) {
      if (known[other] != known[index]) continue;
      std::ranges::replace(hosts, std::string(hosts[index]), std::string(hosts[other]));
      if (!is_unresolved(other)) break;
    }
  }
  return hosts;
}

Dealing dealing_of(const Hosts& hosts) {
  Dealing dealing;
  const auto distinct = std::set(hosts.begin(), hosts.end()).size();
  const bool is_trial = distinct == 1 && is_loopback(hosts[0]);
  if (is_trial || distinct == hosts.size()) return dealing;
  for (const std::string& host : hosts)
    dealing.push_back(static_cast<int>(std::ranges::find(hosts, host) - hosts.begin()));
  return dealing;
}

std::optional<Dealing> dealing_behind(std::uint32_t fingerprint, protocol::Settings settings,
                                      const live::AddressBook& book) {
  const Dealing ours = settings.server_hosts;
  const Hosts hosts = hosts_of_servers(book, settings.servers, ours);
  std::set<std::string> unknown(hosts.begin(), hosts.end());
  for (int index = 0; index < settings.servers; ++index) {
    if (!book.unresolved.contains(NodeId::server(index))) unknown.erase(hosts[index]);
  }
  int tries = 0;
  if (!search(fingerprint, settings, hosts, Hosts(unknown.begin(), unknown.end()), tries) ||
      settings.server_hosts == ours)
    return std::nullopt;
  return settings.server_hosts;
}

Dealing read_dealing(const fs::path& folder, live::WallNanos epoch) {
  const fs::path path = folder / kDealingFile;
  std::ifstream file(path);
  if (!file) throw_if_shortage(path.native());
  try {
    const nlohmann::json saved = nlohmann::json::parse(file);
    return saved.at("epoch_ns") == epoch ? saved.at("hosts").get<Dealing>() : Dealing();
  } catch (const std::exception&) {
    // The names or the peers tell it again.
    return {};
  }
}

void save_dealing(const fs::path& folder, live::WallNanos epoch, NodeId self, const Dealing& dealing) {
  if (read_dealing(folder, epoch) == dealing) return;
  live::replace_file(folder / kDealingFile,
                     nlohmann::json{{"epoch_ns", epoch}, {"hosts", dealing}}.dump() + '\n', self.name());
}

}  // namespace ranpool::daemon
