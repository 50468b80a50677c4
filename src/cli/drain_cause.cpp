#include "cli/drain_cause.h"

#include <fmt/core.h>

#include <sstream>

#include "membership/http_client.h"

namespace ranpool::cli {
namespace {

constexpr membership::Millis kPatience(2000);

/// Empty if it does not answer, as one that serves no metrics.
std::string read_readiness(live::Address address) try {
  const membership::EtcdConfig plain;
  const std::string url = fmt::format("http://{}/readyz", address.text());
  return membership::HttpClient(plain).post({url, "", "", kPatience}, {}).body;
} catch (const std::runtime_error&) {
  return "";
}

}  // namespace

std::string why_still_draining(NodeId node, const live::AddressBook& book,
                               const membership::PoolMap& pool_map) {
  std::map<NodeId, live::Address> addresses = pool_map.addresses();
  addresses.insert(book.nodes.begin(), book.nodes.end());
  std::istringstream causes(addresses.contains(node) ? read_readiness(addresses.at(node)) : "");
  const std::string start = node.name() + ": it waits for ";
  for (std::string line; std::getline(causes, line);) {
    if (line.starts_with(start + "site-")) return "It waits for " + line.substr(start.size());
  }
  return "It may be dead, cut off from the map, needed because others are down, or unable to read all of its "
         "spool. If it waits for a site, its log names that one";
}

}  // namespace ranpool::cli
