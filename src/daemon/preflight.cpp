#include "daemon/preflight.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/shortage.h"
#include "daemon/applied.h"
#include "daemon/attachment.h"
#include "daemon/folder.h"
#include "daemon/folder_id.h"
#include "daemon/joined.h"
#include "daemon/later_start.h"
#include "daemon/spool_folder.h"
#include "daemon/spool_places.h"
#include "daemon/state/node_memory.h"
#include "daemon/state_file.h"
#include "membership/map_store.h"
#include "protocol/fingerprint.h"

namespace ranpool::daemon {

namespace {

namespace fs = std::filesystem;

/// Empty if the host cannot say.
std::set<std::uint32_t> own_hosts() {
  std::set<std::uint32_t> hosts;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    throw_if_shortage("this host's addresses");
    return hosts;
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owned(first, freeifaddrs);
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const auto* own = reinterpret_cast<const sockaddr_in*>(one->ifa_addr);
    if (own != nullptr && own->sin_family == AF_INET) hosts.insert(ntohl(own->sin_addr.s_addr));
  }
  return hosts;
}

bool is_own(live::Address address) {
  const std::set<std::uint32_t> own = own_hosts();
  return address.is_loopback() || own.empty() || own.contains(address.host);
}

void require_own(live::Address address) {
  if (is_own(address)) return;
  throw InputError(fmt::format("the keys are in order, but this host has no interface with the address of {}",
                               address.text()));
}

// The folder's copy of the map may be old.
bool has_left(NodeId spare, live::Address address, const fs::path& folder,
              const protocol::Settings& settings) {
  try {
    const auto store = membership::open_store(folder);
    const membership::PoolMap pool_map = pool_map_of(*store, store->read({}), settings);
    return pool_map.state(spare) == membership::State::kOut ||
           (pool_map.addresses().contains(spare) && pool_map.addresses().at(spare).host != address.host);
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::error_code failure_to_bind(live::Address address) {
  try {
    const live::Socket socket(address);
    return {};
  } catch (const std::system_error& error) {
    rethrow_if_shortage(error);
    return error.code();
  }
}

bool is_running(live::Address on_this_host) {
  return failure_to_bind(on_this_host) == std::errc::address_in_use;
}

bool is_retired(const NodeOptions& options, const protocol::Settings& settings) try {
  const auto store = membership::open_store(options.folder);
  return pool_map_of(*store, store->read({}), largest_like(settings))
      .is_retired(options.node, read_folder_id(options.folder, options.node));
} catch (const std::runtime_error&) {
  return false;
}

/// Where a node listens that is listed by name. One whose name has gone to its replacement still has
/// blocks to hand over.
live::Address address_by_name(const live::AddressBook& book, const NodeOptions& options,
                              const protocol::Settings& settings) {
  const live::Address named = book.nodes.at(options.node);
  if (is_own(named) || failure_to_bind(named) != std::errc::address_not_available) return named;
  const std::string cause = fmt::format("{} is listed as '{}', which is {} and not on this host",
                                        options.node.name(), book.names.at(options.node), named.text());
  const bool is_server = options.node.kind() == NodeKind::kServer;
  const std::string advice = is_server ? "`ranpool salvage` any files in " + spool_folder(options).string()
                                       : "keep its state while an upper node lacks blocks";
  // The name may be about to point here.
  if (!is_retired(options, settings) &&
      !LaterStart::has_followed(options, book.hosted_with(options.node).front())) {
    throw std::runtime_error(
        fmt::format("{}. Point the name here, or if this host was replaced, {}", cause, advice));
  }
  return {live::own_host_towards(named), named.port};
}

std::string describe_store(const NodeOptions& options, const protocol::Settings& settings) {
  const membership::Stores stores = membership::open_stores(options.folder, settings);
  if (options.node.kind() != NodeKind::kUpper) return stores.map->name();
  try {
    turn_book_of(*stores.turns, stores.turns->read({}), settings);
    if (!fs::exists(options.folder / membership::kEtcdFile))
      live::checked(access(options.folder.c_str(), W_OK), "cannot write " + stores.turns->name());
    return stores.map->name();
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("{} could not take its turn, and would wait for the pool map's store: {}",
                                 options.node.name(), error.what()));
  }
}

std::string describe_disk(const Role& role, const live::AddressBook& book) {
  if (role.options.node.kind() != NodeKind::kUpper || !role.disk(book))
    return describe_spool(role.options, role.deployment, book.epoch);
  if (const std::string trouble = describe_spool_places(role.options, role.deployment); !trouble.empty())
    throw InputError("the application's cursors may be elsewhere: " + trouble);
  require_writable_spool(role.options);
  return spool_folder(role.options).string() + ", for the application's cursors";
}

}  // namespace

// The other nodes tell hosts apart by their addresses alone.
void require_one_domain(const live::AddressBook& book, const protocol::Settings& settings,
                        const NodeOptions& options) {
  const NodeId self = options.node;
  const auto is_spare = [&](NodeId node) { return std::ranges::count(book.spares, node) > 0; };
  const auto has_run = [&](NodeId node) {
    std::error_code unknown;
    return fs::exists(options.folder / (node.name() + kSpoolPlacesExtension), unknown);
  };
  if (self.kind() != NodeKind::kServer || book.nodes.at(self).is_loopback()) return;
  const std::set<std::uint32_t> own = own_hosts();
  for (const auto& [node, address] : book.nodes) {
    if (node.kind() != NodeKind::kServer || !settings.apart(self, node) || !own.contains(address.host))
      continue;
    // A spare's wrong address stops that spare, and not the server that was here first.
    const bool was_first = !is_spare(self) || (has_run(self) && !has_run(node));
    if (is_spare(node) && !is_running(address) &&
        (was_first || has_left(node, address, options.folder, settings)))
      continue;
    throw InputError(
        fmt::format("{} at {} is on this host too, and would count as another failure domain than {}: give "
                    "the servers of one host one address",
                    node.name(), address.text(), self.name()));
  }
}

live::AddressBook read_book(const NodeOptions& options, config::Deployment& deployment, bool is_dry_run) {
  const fs::path file = options.folder / kAddressBookFile;
  live::AddressBook book = live::read_address_book(file);
  add_spares(book, deployment.settings);
  const std::vector<NodeId> nodes = all_nodes(deployment.settings);
  if (!std::ranges::binary_search(nodes, options.node)) {
    throw InputError("the pool has no " + options.node.name());
  }
  if (const auto own = book.unresolved.find(options.node); own != book.unresolved.end()) {
    throw InputError(fmt::format("{}: cannot resolve '{}', the address of {}", file.string(), own->second,
                                 options.node.name()));
  }
  for (const NodeId node : nodes) {
    const bool needed = node.kind() != NodeKind::kSwitch || node == options.node;
    const bool listed = node.kind() == NodeKind::kSwitch
                            ? !book.switch_uplink.empty()
                            : book.nodes.contains(node) || book.unresolved.contains(node) ||
                                  std::ranges::count(book.spares, node) > 0;
    if (needed && !listed) throw InputError(fmt::format("{}: {} has no address", file.string(), node.name()));
  }
  if (book.nodes.size() + book.unresolved.size() + book.spares.size() >= nodes.size())
    throw InputError(file.string() + ": lists nodes that the pool lacks");
  const auto on_loopback = [](const auto& entry) { return entry.second.is_loopback(); };
  const auto local = std::ranges::find_if(book.nodes, on_loopback);
  if (local != book.nodes.end() && !std::ranges::all_of(book.nodes, on_loopback)) {
    throw InputError(fmt::format("{}: {} is at {}, where other machines cannot reach it: see /etc/hosts",
                                 file.string(), local->first.name(), local->second.text()));
  }
  deployment.settings.uplink_copies = book.uplink_copies();
  deployment.settings.time_scale = book.time_scale;
  if (options.supervised) return book;
  deployment.settings.may_grow = true;
  // Before any have joined, since all nodes must agree on it.
  take_from_book(deployment.settings, book, read_dealing(options.folder, book.epoch));
  // A start does not wait for the map. It ends if the map then shows that the node has moved.
  add_joined(book, options.folder, deployment.settings, options.node,
             [&](live::Address saved) { return !is_dry_run && is_own(saved) && !is_running(saved); });
  if (!is_dry_run && book.names.contains(options.node)) {
    const live::Address own = address_by_name(book, options, deployment.settings);
    book.has_lost_name = own != book.nodes.at(options.node);
    for (const NodeId node : book.hosted_with(options.node)) book.nodes[node] = own;
  }
  require_one_domain(book, deployment.settings, options);
  return book;
}

std::vector<NodeId> hosted_nodes(const live::AddressBook& book, NodeId node) {
  return node.kind() == NodeKind::kSwitch ? std::vector{node} : book.hosted_with(node);
}

std::vector<live::Address> listening_addresses(const live::AddressBook& book, NodeId node) {
  if (node.kind() != NodeKind::kSwitch) return {book.nodes.at(node)};
  std::vector<live::Address> addresses = book.switch_uplink;
  addresses.insert(addresses.end(), book.switch_downlink.begin(), book.switch_downlink.end());
  return addresses;
}

ops::KeyWatch keys_by_hand(const NodeOptions& options, const config::Deployment& deployment,
                           const live::AddressBook& book) {
  // The switch passes on sealed datagrams, and reads no key.
  if (options.node.kind() == NodeKind::kSwitch) return ops::KeyWatch({});
  const live::Address address = book.nodes.at(options.node);
  const bool is_dpdk = deployment.transport == config::Transport::kDpdk;
  const bool is_exposed = is_dpdk || !address.is_loopback();
  if (is_exposed && options.keys.empty()) {
    throw InputError(
        fmt::format("{} would listen on {}, which is not loopback: make keys with `ranpool keygen`, "
                    "and name their folder with --keys",
                    options.node.name(), is_dpdk ? "a DPDK device" : address.text()));
  }
  // A program on the library may change its working folder later.
  return ops::KeyWatch(
      {.folder = fs::absolute(options.keys.empty() ? options.folder / kKeyFolder : options.keys),
       .nodes = hosted_nodes(book, options.node),
       .site_count = deployment.settings.sites,
       .epoch = book.epoch,
       .must_be_private = is_exposed,
       .has_dus = deployment.settings.dus});
}

std::string describe_duration(const config::Deployment& deployment) {
  if (deployment.duration == kNever) return "until the nodes are stopped";
  return fmt::format("until {:g} s of air time; for service, configure with duration_s=forever",
                     static_cast<double>(deployment.duration) / 1e9);
}

std::string dry_run(const Role& role) {
  const NodeOptions& options = role.options;
  config::Deployment& deployment = role.deployment;
  const live::AddressBook book = read_book(options, deployment, true);
  keys_by_hand(options, deployment, book);
  check_transport(options, deployment, book);
  const std::string map = describe_store(options, deployment.settings);
  std::vector<std::string> names;
  for (const NodeId node : hosted_nodes(book, options.node)) names.push_back(node.name());
  std::vector<std::string> addresses;
  for (const live::Address address : listening_addresses(book, options.node)) {
    require_own(address);
    addresses.push_back(address.text());
  }
  std::string unresolved;
  for (const auto& [node, name] : book.unresolved)
    unresolved += fmt::format("no address:  {}, since '{}' does not resolve\n", node.name(), name);
  const std::uint64_t history = deployment.history_limit();
  const double since = static_cast<double>(live::wall_now() - book.epoch) / live::kWallSecond;
  return fmt::format(
      "nodes:       {}\nlistens on:  {} ({})\nmetrics:     {}\nfronthaul:   {}\npool map:    {}\n"
      "spool:       {}\nstate:       {}\nhistory:     {}\nslot 0:      {:.0f} s {}, with time_scale {}\n"
      "traffic:     {}\nfingerprint: {:08x}, which all nodes must share\n{}"
      "The configuration and the keys are in order. Nothing was started.\n",
      fmt::join(names, " "), fmt::join(addresses, " "),
      deployment.transport == config::Transport::kUdp
          ? "UDP"
          : fmt::format("DPDK with {} queues", queues_of(deployment.settings, options.node)),
      options.metrics ? "http://" + addresses.front() + "/metrics" : "none",
      book.multicast               ? "direct, by multicast"
      : book.switch_uplink.empty() ? "direct; a site sends to both of its servers"
                                   : "through the switch emulator",
      map, describe_disk(role, book), describe_state(role, book),
      history == 0 ? "off"
                   : fmt::format("the last {:g} MB of each node", static_cast<double>(history) / (1 << 20)),
      std::abs(since), since < 0 ? "from now" : "ago", book.time_scale, describe_duration(deployment),
      protocol::fingerprint_of(deployment.settings), unresolved);
}

}  // namespace ranpool::daemon
