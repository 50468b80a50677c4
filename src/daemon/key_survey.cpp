#include "daemon/key_survey.h"

#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "daemon/joined.h"
#include "membership/http_client.h"
#include "ops/key_report.h"

namespace ranpool::daemon {
namespace {

constexpr std::size_t kAskedAtOnce = 32;
constexpr membership::Millis kPatience(5000);

struct Process {
  live::Address address;
  std::vector<NodeId> nodes;
  std::map<NodeId, ops::KeyClaim> claims = {};
  std::string silence = "does not tell of its keys";
  node::Key nonce = node::random_key();
};

void ask(Process& process) {
  const membership::EtcdConfig plain;
  try {
    const std::string url =
        fmt::format("http://{}{}?{}", process.address.text(), ops::kKeysPage, node::to_hex(process.nonce));
    process.claims =
        ops::read_key_claims(membership::HttpClient(plain).post({url, "", "", kPatience}, {}).body);
  } catch (const std::runtime_error& error) {
    process.silence = fmt::format("does not answer: {}", error.what());
  }
}

void ask_all(std::vector<Process>& processes) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(std::min(processes.size(), kAskedAtOnce));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next++; index < processes.size(); index = next++) ask(processes[index]);
    });
  }
}

/// Empty if it has the keys, and would have them after a restart.
std::string fault_of(const Process& process, NodeId node, const ops::KeyFile& file) {
  const ops::KeyClaim& claim = process.claims.at(node);
  const char* const refusal = claim.refuses_file ? ", and refuses its file: its log says why" : "";
  if (claim.digest != file.digest())
    return fmt::format("has other keys, of version {}{}", claim.version, refusal);
  if (claim.refuses_file) return fmt::format("has version {}{}", claim.version, refusal);
  return claim.is_proven(node, file, process.nonce)
             ? ""
             : "claims to have the keys, and cannot prove it: does another host answer for it?";
}

std::optional<membership::PoolMap> try_pool_map(const std::filesystem::path& folder,
                                                const protocol::Settings& settings,
                                                const live::AddressBook& book) {
  try {
    const auto store = membership::open_store(folder);
    membership::PoolMap pool_map = pool_map_of(*store, store->read({}), settings);
    pool_map.leave_out(book.spares);
    return pool_map;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

/// As when the folder is a copy of the one that the hosts share.
bool is_behind(const membership::PoolMap& pool_map, const std::vector<Process>& processes,
               const protocol::Settings& settings) {
  return std::ranges::any_of(processes, [&](const Process& process) {
    // No site may hold up the rotation that shuts it out.
    if (!settings.has_master(process.nodes.front())) return false;
    return std::ranges::any_of(
        process.claims, [&](const auto& claim) { return claim.second.map_version > pool_map.version(); });
  });
}

}  // namespace

std::map<NodeId, KeyLack> nodes_without_keys(const ops::KeyFile& master, const std::filesystem::path& folder,
                                             const protocol::Settings& settings,
                                             const live::AddressBook& book, const std::set<NodeId>& unasked) {
  const std::optional<membership::PoolMap> pool_map = try_pool_map(folder, settings, book);
  std::map<NodeId, live::Address> addresses = book.nodes;
  addresses.merge(pool_map ? std::map(pool_map->addresses()) : saved_addresses(folder, settings));
  // The two halves of a DU have one key file.
  const auto is_unasked = [&](NodeId node) {
    return unasked.contains(node) ||
           (!settings.has_master(node) && unasked.contains(NodeId::site(node.index())));
  };
  std::vector<Process> processes;
  for (const auto& [node, address] : addresses) {
    if (is_unasked(node)) continue;
    if (processes.empty() || processes.back().address != address) processes.push_back({address, {}});
    processes.back().nodes.push_back(node);
  }
  ask_all(processes);

  const bool knows_map = pool_map && !is_behind(*pool_map, processes, settings);
  std::map<NodeId, KeyLack> behind;
  const auto note_silent = [&](NodeId node, const std::string& why) {
    if (!knows_map || pool_map->state(node) != membership::State::kOut) behind[node] = {why};
  };
  for (const Process& process : processes) {
    for (const NodeId node : process.nodes) {
      const ops::KeyFile file = settings.has_master(node) ? master : master.of_site(node.index());
      if (!process.claims.contains(node)) {
        note_silent(node, process.silence);
      } else if (std::string fault = fault_of(process, node, file); !fault.empty()) {
        const ops::KeyClaim& claim = process.claims.at(node);
        behind[node] = {std::move(fault), claim.digest != file.digest() && !claim.refuses_file};
      } else if (process.claims.at(node).configuration > settings.version) {
        behind[node] = {
            fmt::format("has version {} of the configuration, whose nodes this folder does not know",
                        process.claims.at(node).configuration)};
      }
    }
  }
  for (const NodeId node : book.may_join()) {
    if (addresses.contains(node) || is_unasked(node)) continue;
    note_silent(node,
                book.unresolved.contains(node) ? "has a name that does not resolve"
                : pool_map
                    ? "is a spare that may have joined, and the nodes have a later pool map than this folder"
                    : "is a spare that may have joined, and the pool map cannot be read");
  }
  return behind;
}

}  // namespace ranpool::daemon
