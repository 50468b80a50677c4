#include "membership/pool_map.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

// Earlier releases must not write it, since they would drop what it has retired.
constexpr int kFormat = 3;
constexpr std::int64_t kMaxVersion = std::numeric_limits<node::MapVersion>::max();

void require_site_and_upper(NodeId site, NodeId upper) {
  if (site.kind() != NodeKind::kSite || upper.kind() != NodeKind::kUpper)
    throw InputError(
        fmt::format("a site moves to an upper node, and not {} to {}", site.name(), upper.name()));
}

bool has_an_upper_in_service(const PoolMap& pool_map) {
  for (int upper = 0; upper < pool_map.count(NodeKind::kUpper); ++upper) {
    if (pool_map.state(NodeId::upper(upper)) == State::kIn) return true;
  }
  return false;
}

}  // namespace

PoolMap::PoolMap(const protocol::Settings& settings, const std::string& json) : PoolMap(settings) {
  Json document = parse_document(json, kFormat, settings);
  // A pool grows in place.
  if (std::cmp_greater(number(document, "servers"), settings.servers) ||
      std::cmp_greater(number(document, "sites"), settings.sites)) {
    throw InputError(fmt::format("it is for {} servers and {} sites, and this pool has {} and {}",
                                 number(document, "servers"), number(document, "sites"), settings.servers,
                                 settings.sites));
  }
  version_ = number(document, "version");
  configuration_ = revision_named(document);
  if (!document["nodes"].is_object()) throw InputError("'nodes' must give nodes with their states");
  for (const auto& [name, value] : document["nodes"].items()) {
    const auto* state = std::ranges::find(kStateNames, value.is_string() ? value.get<std::string>() : "");
    if (state == kStateNames.end()) throw InputError(name + " must be in, draining, drained or out");
    if (state != kStateNames.begin())
      exceptions_[node_named(name)] = static_cast<State>(state - kStateNames.begin());
  }
  // Releases before 0.4.0 stored no dates. This version is the latest at which a node can have gone.
  has_dates_ = document.contains("since");
  for (const auto& [node, state] : exceptions_) {
    if (state == State::kOut && version_ > 0 && !has_dates_) since_[node] = version_;
  }
  for (const auto& [key, dates] :
       {std::pair{"since", &since_}, std::pair{"called", &called_}, std::pair{"advanced", &advanced_}}) {
    const Json stored = document.value(key, Json::object());
    if (!stored.is_object()) throw InputError(fmt::format("'{}' must give nodes with versions", key));
    for (const auto& [name, value] : stored.items()) {
      const std::int64_t version = number(stored, name.c_str());
      if (version > version_) throw InputError(name + " cannot have changed after this version");
      if (version > 0) (*dates)[node_named(name)] = version;
    }
  }
  const Json drained = document.value("drained", Json::object());
  for (const auto& [name, value] : drained.items()) {
    if (!value.is_object() || !value.value("heirs", Json()).is_array())
      throw InputError("'drained' must give servers with their boot and heirs");
    node::Drained& its = drained_[node_named(name)];
    its.boot = static_cast<std::uint32_t>(number(value, "boot"));
    for (const Json& heir : value["heirs"]) {
      its.heirs.insert({static_cast<std::uint16_t>(number(heir, "server")),
                        static_cast<std::uint32_t>(number(heir, "boot"))});
    }
  }
  const Json addresses = document.value("addresses", Json::object());
  for (const auto& [name, value] : addresses.items()) {
    const auto address = live::Address::parse(value.is_string() ? value.get<std::string>() : "");
    if (!address) throw InputError(name + " must have an IPv4 address and a port");
    addresses_[node_named(name)] = *address;
  }
  const Json homes = document.value("homes", Json::object());
  for (const auto& [name, value] : homes.items()) {
    const NodeId site = node_named(name);
    const NodeId upper = node_named(value.is_string() ? value.get<std::string>() : "");
    require_site_and_upper(site, upper);
    homes_[site.index()] = upper.index();
  }
  const Json retired = document.value("retired", Json::object());
  for (const auto& [name, folders] : retired.items()) {
    for (const Json& folder : folders) retired_[node_named(name)].push_back(id_of(folder));
  }
}

std::string PoolMap::json() const {
  using Ordered = nlohmann::ordered_json;
  Ordered nodes = Ordered::object();
  for (const auto& [node, state] : exceptions_) nodes[node.name()] = name_of(state);
  Ordered document{{"format", kFormat},         {"version", version_}, {"servers", settings_->servers},
                   {"sites", settings_->sites}, {"nodes", nodes},      {"since", Ordered::object()}};
  if (settings_->epoch != 0) document["epoch_ns"] = settings_->epoch;
  // Whoever reads it must know the nodes that its writer knows.
  const protocol::Revision named = std::max(configuration_, settings_->revision());
  if (named.version != 0) document["configuration"] = named.version;
  if (named.applied_ns != 0) document["applied_ns"] = named.applied_ns;
  for (const auto& [node, version] : since_) document["since"][node.name()] = version;
  for (const auto& [node, version] : called_) document["called"][node.name()] = version;
  for (const auto& [node, version] : advanced_) document["advanced"][node.name()] = version;
  for (const auto& [node, drained] : drained_) {
    Ordered heirs = Ordered::array();
    for (const auto& [server, boot] : drained.heirs) heirs.push_back({{"server", server}, {"boot", boot}});
    document["drained"][node.name()] = {{"boot", drained.boot}, {"heirs", heirs}};
  }
  for (const auto& [node, address] : addresses_) document["addresses"][node.name()] = address.text();
  for (const auto& [site, upper] : homes_)
    document["homes"][NodeId::site(site).name()] = NodeId::upper(upper).name();
  for (const auto& [node, folders] : retired_) {
    for (const node::FolderId folder : folders)
      document["retired"][node.name()].push_back(text_of_id(folder));
  }
  return document.dump(2) + '\n';
}

void PoolMap::retire(NodeId node, node::FolderId folder) {
  if (is_retired(node, folder)) return;
  std::vector<node::FolderId>& folders = retired_[node];
  if (folders.size() >= kMostRetired) folders.erase(folders.begin());
  folders.push_back(folder);
}

void PoolMap::retire_earlier(NodeId node, std::span<const node::FolderId> folders) {
  for (; !folders.empty(); folders = folders.first(folders.size() - 1)) {
    const node::FolderId latest = folders.back();
    std::vector<node::FolderId>& listed = retired_[node];
    if (listed.size() < kMostRetired && !is_retired(node, latest)) listed.insert(listed.begin(), latest);
  }
}

bool PoolMap::is_retired(NodeId node, node::FolderId folder) const {
  const auto found = retired_.find(node);
  return found != retired_.end() && std::ranges::count(found->second, folder) > 0;
}

void PoolMap::next_version() {
  if (version_ == kMaxVersion) throw InputError("the map has used up its versions");
  ++version_;
}

void PoolMap::advance_to(std::int64_t known) {
  if (version_ > known) return;
  version_ = std::min(known, kMaxVersion);
  next_version();
  for (auto& [node, version] : since_) {
    if (state(node) == State::kOut) version = version_;
  }
  // It may have been called back since, and hold blocks again.
  drained_.clear();
  for (auto& [node, exception] : exceptions_) {
    if (node.kind() == NodeKind::kServer) called_[node] = version_;
    if (exception == State::kDrained) exception = State::kDraining;
    if (exception == State::kDraining) advanced_[node] = version_;
  }
}

// No node has seen a later version than `last`, so none of these can have been called back.
bool PoolMap::restore_drained(const node::Members& last) {
  bool has_changed = false;
  for (const auto& [node, term] : last.terms) {
    const auto advanced = advanced_.find(node);
    if (!term.is_drained || state(node) != State::kDraining || advanced == advanced_.end() ||
        advanced->second - 1 != last.version)
      continue;
    set(node, State::kDrained);
    note_drained(node, term.drained);
    // The ledgers know a drain by this date.
    called_.erase(node);
    if (term.called != 0) called_[node] = term.called;
    has_changed = true;
  }
  return has_changed;
}

node::Members PoolMap::members() const {
  node::Members members{static_cast<node::MapVersion>(version_), {}, homes_};
  for (const auto& [node, version] : since_) members.terms[node].since = version;
  for (const auto& [node, version] : called_) members.terms[node].called = version;
  for (const auto& [node, drained] : drained_) members.terms[node].drained = drained;
  for (const auto& [node, state] : exceptions_) {
    if (state == State::kOut) members.terms[node].is_out = true;
    if (state == State::kDrained) members.terms[node].is_drained = true;
  }
  return members;
}

void PoolMap::leave_out(std::span<const NodeId> spares) {
  for (const NodeId spare : spares) {
    if (addresses_.contains(spare)) continue;
    // A date is the operator's word that it has gone, which an edit neither gives nor takes back.
    if (state(spare) != State::kOut || !has_dates_) since_.erase(spare);
    exceptions_[spare] = State::kOut;
  }
}

void PoolMap::declare_dead(NodeId node) {
  set(node, State::kOut);
  since_.try_emplace(node, version_ + 1);
}

void PoolMap::join(NodeId spare, live::Address address, const live::AddressBook& book,
                   std::span<const NodeId> added) {
  if (book.unresolved.contains(spare))
    throw InputError(spare.name() + " is no spare, and a node keeps its address");
  std::map<NodeId, live::Address> all = book.nodes;
  all.insert(addresses_.begin(), addresses_.end());
  if (const auto known = all.find(spare); known != all.end()) {
    if (known->second == address) return;
    if (!addresses_.contains(spare) || state(spare) != State::kOut) {
      throw InputError(fmt::format("{} is at {}, and a node keeps its address{}", spare.name(),
                                   known->second.text(),
                                   addresses_.contains(spare) ? " until it is removed" : ""));
    }
    all.erase(known);
  }
  for (const auto& [other, its] : all) {
    const bool both_sites = spare.kind() == NodeKind::kSite && other.kind() == NodeKind::kSite;
    // Sites that one command adds may share a process. A running one cannot take on another, and one that was
    // removed is still hosted at its address.
    const bool joins_too =
        state(other) == State::kOut && addresses_.contains(other) && std::ranges::count(added, other) > 0;
    if (its == address && !(both_sites && joins_too))
      throw InputError(fmt::format("{} is the address of {}", address.text(), other.name()));
    if (its.is_loopback() != address.is_loopback())
      throw InputError(fmt::format("{} and {}, where {} is, cannot reach each other", address.text(),
                                   its.text(), other.name()));
    // The running nodes take a new server for a failure domain of its own.
    if (spare.kind() == NodeKind::kServer && other.kind() == NodeKind::kServer && its.host == address.host &&
        !address.is_loopback())
      throw InputError(
          fmt::format("a server that joins needs a host of its own, and {} is on that one", other.name()));
  }
  addresses_[spare] = address;
}

State PoolMap::state(NodeId node) const {
  const auto found = exceptions_.find(node);
  return found == exceptions_.end() ? State::kIn : found->second;
}

void PoolMap::set(NodeId node, State state) {
  if ((state == State::kOut) != (this->state(node) == State::kOut)) since_[node] = version_ + 1;
  if (node.kind() == NodeKind::kServer && state == State::kIn && this->state(node) != State::kIn)
    called_[node] = version_ + 1;
  if (state < State::kDrained) drained_.erase(node);
  advanced_.erase(node);
  exceptions_[node] = state;
  if (state == State::kIn) exceptions_.erase(node);
}

int PoolMap::home_of(int site) const {
  const auto found = homes_.find(site);
  return found == homes_.end() ? settings_->upper_of_site(site) : found->second;
}

void PoolMap::move(NodeId site, NodeId upper) {
  require_site_and_upper(site, upper);
  if (state(upper) != State::kIn)
    throw InputError(fmt::format("{} is {}: add it first", upper.name(), name_of(state(upper))));
  homes_[site.index()] = upper.index();
  if (upper.index() == settings_->upper_of_site(site.index())) homes_.erase(site.index());
}

int PoolMap::count(NodeKind kind) const {
  return kind == NodeKind::kServer ? settings_->servers
         : kind == NodeKind::kSite ? settings_->sites
                                   : settings_->uppers;
}

NodeId PoolMap::node_named(std::string_view name) const {
  const std::optional<NodeId> node = NodeId::parse(name);
  if (!node || node->kind() == NodeKind::kSwitch) {
    throw InputError(fmt::format("'{}' is not server-N, site-N or upper-N", name));
  }
  if (node->index() >= count(node->kind())) {
    throw InputError(
        fmt::format("{} is beyond this pool, whose configuration has room for {}s 0 to {}. `ranpool pool "
                    "apply` makes more",
                    name, node->kind_name(), count(node->kind()) - 1));
  }
  return *node;
}

std::optional<int> PoolMap::domains_in_service() const {
  bool any_site = false;
  for (int site = 0; site < settings_->sites; ++site)
    any_site |= state(NodeId::site(site)) <= State::kDraining;
  if (!any_site) return std::nullopt;
  std::vector<NodeId> apart;
  for (int index = 0; index < settings_->servers; ++index) {
    const NodeId server = NodeId::server(index);
    if (state(server) == State::kIn &&
        std::ranges::all_of(apart, [&](NodeId other) { return settings_->apart(server, other); }))
      apart.push_back(server);
  }
  return static_cast<int>(apart.size());
}

void apply(PoolMap& pool_map, Change change, std::span<const NodeId> nodes) {
  bool thins_cover = false;
  for (const NodeId node : nodes) {
    const State was = pool_map.state(node);
    if (change == Change::kRemove && was < State::kDrained) {
      throw InputError(
          fmt::format("{} has not drained: drain it first, or give --force if it is dead", node.name()));
    }
    if (change == Change::kAdd) {
      pool_map.set(node, State::kIn);
    } else if (change == Change::kRemoveUndrained) {
      pool_map.declare_dead(node);
    } else if (change == Change::kRemove) {
      pool_map.set(node, State::kOut);
    } else if (was == State::kIn) {
      pool_map.set(node, State::kDraining);
    }
    const bool is_server = node.kind() == NodeKind::kServer;
    thins_cover |= change == Change::kAdd ? node.kind() == NodeKind::kSite && was != State::kIn
                                          : is_server && was == State::kIn;
  }
  if (!has_an_upper_in_service(pool_map)) throw InputError("the pool would have no upper node in service");
  if (const std::optional<int> domains = pool_map.domains_in_service();
      thins_cover && domains && *domains < 2) {
    throw InputError(fmt::format(
        "the pool would have servers in service in {} failure domains, and needs 2 to acknowledge anything",
        *domains));
  }
}

}  // namespace ranpool::membership
