#pragma once

#include <filesystem>
#include <span>

#include "live/address_book.h"
#include "node/keys.h"
#include "rig/scenario/scenario.h"

/// What a node's process is given: a folder, and under `ranpool run` some open files in place of part of it.
namespace ranpool::rig {

inline constexpr const char* kAddressBookFile = "network.yaml";
inline constexpr const char* kStateFile = "node-state";
inline constexpr const char* kKeyFolder = "node-keys";

/// The descriptors that `ranpool run` hands down.
struct Handed {
  int memory = 3;
  int keys = 4;
  int wire = 5;
  /// Empty if they follow the wire's, as a child's do.
  std::vector<int> sockets = {};

  int socket(std::size_t index) const {
    return sockets.empty() ? wire + 1 + static_cast<int>(index) : sockets.at(index);
  }
};

/// A site's own key, or for a server or an upper node the master key, in hex and with a line's end.
std::string key_text(const node::Key& master, NodeId node);
/// `files` hold the `key_text` of each of `nodes`, in turn. Throws InputError.
node::Keyring read_keys(std::span<const std::filesystem::path> files, std::span<const NodeId> nodes,
                        int site_count);

/// Notes which servers share a host, from a name or an address for each. Servers that all share the loopback
/// address are a trial on one machine, in which each stands for a host. Throws InputError if no pair is
/// apart.
void place_on_hosts(protocol::Settings& settings, const std::vector<std::string>& hosts);
void place_on_hosts(protocol::Settings& settings, const live::AddressBook& book);

/// How many ports the process of this node has at its address.
int queues_of(const protocol::Settings& settings, NodeId node);

/// Whether any event touches the links inside the office, so that they must cross the switch.
bool events_touch_office(const Scenario& scenario);

}  // namespace ranpool::rig
