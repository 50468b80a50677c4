#pragma once

#include <filesystem>
#include <span>

#include "config/deployment.h"
#include "daemon/dealing.h"
#include "live/address_book.h"
#include "node/keys.h"

/// What a node's process is given: a folder, and under `ranpool run` some open files in place of part of it.
namespace ranpool::daemon {

inline constexpr const char* kAddressBookFile = "network.yaml";
inline constexpr const char* kStateFile = "node-state";
inline constexpr const char* kLogFile = "ranpool.log";  ///< of `ranpool run`
inline constexpr const char* kKeyFolder = "node-keys";

/// A site's own key, or for a server or an upper node the master key, in hex and with a line's end.
std::string key_text(const node::Key& master, NodeId node);
/// `files` hold the `key_text` of each of `nodes`, in turn. Throws InputError.
node::Keyring read_keys(std::span<const std::filesystem::path> files, std::span<const NodeId> nodes,
                        int site_count);

/// Notes which servers share a host, from a name or an address for each. Servers that all share the loopback
/// address are a trial on one machine, in which each stands for a host. Throws InputError if no pair is
/// apart.
void place_on_hosts(protocol::Settings& settings, const std::vector<std::string>& hosts);
/// A server whose name does not resolve stays with those that it was with in `known`.
void place_on_hosts(protocol::Settings& settings, const live::AddressBook& book, const Dealing& known);
/// All that the settings get from the book, before any spare has joined it: the hosts too.
void take_from_book(protocol::Settings& settings, const live::AddressBook& book, const Dealing& known = {});

/// How many ports the process of this node has at its address.
int queues_of(const protocol::Settings& settings, NodeId node);

}  // namespace ranpool::daemon
