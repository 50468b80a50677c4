#include "live/address_book.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/error.h"
#include "base/shortage.h"
#include "live/durable_file.h"
#include "live/look_up.h"

namespace ranpool::live {
namespace {

// With more, the name server is taken to be away.
constexpr std::size_t kMostUnanswered = 4;

struct UnknownName : InputError {
  UnknownName(const std::string& name, int error)
      : InputError(fmt::format("cannot resolve '{}': {}", name, gai_strerror(error))),
        is_unanswered(error == EAI_AGAIN) {}

  bool is_unanswered;
};

[[noreturn]] void reject(const YAML::Node& node, const std::string& cause) {
  throw YAML::Exception(node.Mark(), cause);
}

template <typename T>
T value_of(const YAML::Node& node, const char* wanted) {
  T value{};
  if (!YAML::convert<T>::decode(node, value)) reject(node, fmt::format("expected {}", wanted));
  return value;
}

Address address_of(const YAML::Node& node) {
  try {
    return resolve(node.Scalar());
  } catch (const InputError& error) {
    reject(node, error.what());
  }
}

std::vector<NodeId> spares_of(const YAML::Node& list) {
  if (!list.IsSequence()) reject(list, "expected a list of servers and sites");
  std::vector<NodeId> spares;
  for (const YAML::Node& entry : list) {
    const NodeId id = NodeId::parse(entry.Scalar()).value_or(NodeId::the_switch());
    if (id.kind() != NodeKind::kServer && id.kind() != NodeKind::kSite)
      reject(entry, "expected server-N or site-N");
    spares.push_back(id);
  }
  return spares;
}

std::string text_of(const Address& address, const HostsByPort& hosts) {
  const auto host = hosts.find(address.port);
  return host == hosts.end() ? address.text() : fmt::format("{}:{}", host->second, address.port);
}

std::vector<Address> addresses_of(const YAML::Node& list) {
  if (!list.IsSequence()) reject(list, "expected a list of addresses");
  std::vector<Address> addresses;
  for (const YAML::Node& entry : list) addresses.push_back(address_of(entry));
  return addresses;
}

std::string host_of(const std::string& text) { return text.substr(0, text.rfind(':')); }

/// On loopback.
std::optional<Address> port_of(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string::npos || colon == 0) return std::nullopt;
  return Address::parse("127.0.0.1" + text.substr(colon));
}

Address resolve_by(const std::string& text, const std::function<Found(const std::string&)>& find) {
  // The port first, so that a mistake in it costs no look-up.
  std::optional<Address> address = port_of(text);
  if (!address) throw InputError(fmt::format("'{}' is not a host and a port, such as pool-3:4000", text));
  if (const std::optional<Address> in_numbers = Address::parse(text)) return *in_numbers;
  const Found found = find(host_of(text));
  if (found.addresses.empty()) throw UnknownName(host_of(text), found.error);
  address->host = ntohl(inet_addr(found.addresses.front().c_str()));
  return *address;
}

std::map<std::string, Found> look_up_hosts(const YAML::Node& nodes) {
  std::map<std::string, Found> hosts;
  std::vector<std::pair<const std::string, Found>*> asked;
  for (const auto& entry : nodes) {
    const std::string& text = entry.second.Scalar();
    if (!port_of(text) || Address::parse(text)) continue;
    if (const auto [host, is_new] = hosts.try_emplace(host_of(text)); is_new) asked.push_back(&*host);
  }
  side_by_side(asked.size(),
               [&](std::size_t index) { asked[index]->second = look_up(asked[index]->first, AF_INET); });
  return hosts;
}

void read_nodes(const YAML::Node& map, AddressBook& book) {
  if (!map.IsMap()) reject(map, "expected nodes with their addresses");
  const std::map<std::string, Found> hosts = look_up_hosts(map);
  std::set<std::string> failed;
  std::size_t unanswered = 0;
  std::map<Address, NodeId> listeners;
  for (const auto& entry : map) {
    const std::optional<NodeId> id = NodeId::parse(entry.first.Scalar());
    if (!id || id->kind() == NodeKind::kSwitch) {
      reject(entry.first, fmt::format("'{}' is not server-N, site-N or upper-N", entry.first.Scalar()));
    }
    if (book.nodes.contains(*id) || book.unresolved.contains(*id))
      reject(entry.first, id->name() + " is listed twice");
    const std::string& text = entry.second.Scalar();
    Address address;
    try {
      if (!failed.contains(host_of(text)))
        address = resolve_by(text, [&](const std::string& host) { return hosts.at(host); });
    } catch (const UnknownName& error) {
      if (error.is_unanswered && ++unanswered > kMostUnanswered) reject(entry.second, error.what());
      failed.insert(host_of(text));
    } catch (const InputError& error) {
      reject(entry.second, error.what());
    }
    if (failed.contains(host_of(text))) {
      book.unresolved[*id] = text;
      continue;
    }
    book.nodes[*id] = address;
    if (!Address::parse(text)) book.names[*id] = text;
    const auto [other, alone] = listeners.emplace(address, *id);
    if (!alone && (id->kind() != NodeKind::kSite || other->second.kind() != NodeKind::kSite)) {
      reject(entry.second, other->second.name() + " has this address too, and only sites can share one");
    }
  }
}

WallNanos time_of(const YAML::Node& value) {
  const auto time = value_of<WallNanos>(value, "nanoseconds since 1970");
  if (time < 0) reject(value, "expected nanoseconds since 1970");
  return time;
}

void read_key(const YAML::Node& key, const YAML::Node& value, AddressBook& book) {
  const std::string& name = key.Scalar();
  if (name == "epoch_ns") {
    book.epoch = time_of(value);
  } else if (name == "new_until_ns") {
    // 0.7.1 wrote it, and it means nothing now.
  } else if (name == "time_scale") {
    book.time_scale = value_of<double>(value, "a number");
    if (!(book.time_scale >= 0.01 && book.time_scale <= 1e6)) reject(value, "expected 0.01 to 1000000");
  } else if (name == "bundle") {
    book.bundle = value_of<bool>(value, "true or false");
  } else if (name == "multicast") {
    book.multicast = Address::parse(value.Scalar());
    if (!book.multicast || !book.multicast->is_multicast())
      reject(value, "expected a multicast group and a port, such as 239.192.0.0:20000");
  } else if (name == "office_through_switch") {
    book.office_through_switch = value_of<bool>(value, "true or false");
  } else if (name == "switch_uplink") {
    book.switch_uplink = addresses_of(value);
  } else if (name == "switch_downlink") {
    book.switch_downlink = addresses_of(value);
  } else if (name == "spares") {
    book.spares = spares_of(value);
  } else if (name == "nodes") {
    read_nodes(value, book);
  } else {
    reject(key, fmt::format("unknown key '{}'", name));
  }
}

YAML::Node list_of(const std::vector<Address>& addresses, const HostsByPort& hosts) {
  YAML::Node list(YAML::NodeType::Sequence);
  list.SetStyle(YAML::EmitterStyle::Flow);
  for (const Address& address : addresses) list.push_back(text_of(address, hosts));
  return list;
}

AddressBook read_book(const std::filesystem::path& file, bool with_addresses) {
  if (!std::filesystem::is_regular_file(file)) throw InputError(file.string() + ": no such file");
  try {
    const YAML::Node root = YAML::LoadFile(file.string());
    if (!root.IsMap()) reject(root, "expected keys with values");
    AddressBook book;
    std::set<std::string> keys;
    for (const auto& entry : root) {
      if (!keys.insert(entry.first.Scalar()).second)
        reject(entry.first, fmt::format("{} is given twice", entry.first.Scalar()));
      if (with_addresses || entry.first.Scalar() == "epoch_ns" || entry.first.Scalar() == "time_scale")
        read_key(entry.first, entry.second, book);
    }
    if (book.switch_uplink.empty() != book.switch_downlink.empty()) {
      reject(root, "give both switch_uplink and switch_downlink, or neither");
    }
    if (!book.spares.empty() && !book.switch_uplink.empty())
      reject(root["spares"], "spares cannot join through the switch emulator");
    if (std::ranges::any_of(book.spares, [&](NodeId spare) {
          return book.nodes.contains(spare) || book.unresolved.contains(spare);
        }))
      reject(root["spares"], "a spare has no address here: it brings one when it joins");
    const auto on_loopback = [](const auto& node) { return node.second.is_loopback(); };
    if (book.multicast && (!book.switch_uplink.empty() || std::ranges::any_of(book.nodes, on_loopback))) {
      reject(root["multicast"],
             "multicast is for a real network, with neither the switch emulator nor loopback");
    }
    if (!keys.contains("epoch_ns"))
      reject(
          root,
          "epoch_ns is missing: copy it from another host's folder. A pool that has run without one has 0");
    return book;
  } catch (const YAML::Exception& error) {
    if (dynamic_cast<const YAML::BadFile*>(&error) != nullptr) throw_if_shortage(file.native());
    throw InputError(fmt::format("{}:{}: {}", file.string(), error.mark.line + 1, error.msg));
  }
}

}  // namespace

Address resolve(const std::string& text) {
  return resolve_by(text, [](const std::string& host) { return look_up(host, AF_INET); });
}

std::vector<NodeId> AddressBook::may_join() const {
  std::vector<NodeId> all = spares;
  for (const auto& [node, name] : unresolved) all.push_back(node);
  return all;
}

std::vector<NodeId> AddressBook::hosted_with(NodeId node) const {
  std::vector<NodeId> hosted;
  for (const auto& [id, address] : nodes) {
    if (address == nodes.at(node)) hosted.push_back(id);
  }
  return hosted;
}

AddressBook read_address_book(const std::filesystem::path& file) { return read_book(file, true); }

Timing read_timing(const std::filesystem::path& file) {
  const AddressBook book = read_book(file, false);
  return {book.epoch, book.time_scale};
}

std::optional<WallNanos> read_epoch(const std::filesystem::path& file) {
  try {
    const YAML::Node epoch = YAML::LoadFile(file.string())["epoch_ns"];
    return epoch ? std::optional(epoch.as<WallNanos>()) : std::nullopt;
  } catch (const YAML::BadFile&) {
    throw_if_shortage(file.native());
    return std::nullopt;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

void write_address_book(const std::filesystem::path& file, const AddressBook& book,
                        const HostsByPort& hosts) {
  YAML::Node root;
  root["epoch_ns"] = book.epoch;
  root["time_scale"] = book.time_scale;
  root["bundle"] = book.bundle;
  if (book.multicast) root["multicast"] = book.multicast->text();
  root["office_through_switch"] = book.office_through_switch;
  root["switch_uplink"] = list_of(book.switch_uplink, hosts);
  root["switch_downlink"] = list_of(book.switch_downlink, hosts);
  YAML::Node nodes(YAML::NodeType::Map);
  for (const auto& [id, address] : book.nodes) nodes.force_insert(id.name(), text_of(address, hosts));
  root["nodes"] = nodes;
  for (const NodeId spare : book.spares) root["spares"].push_back(spare.name());
  replace_file(file, YAML::Dump(root) + '\n');
}

}  // namespace ranpool::live
