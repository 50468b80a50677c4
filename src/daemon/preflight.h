#pragma once

#include "config/deployment.h"
#include "daemon/node_options.h"
#include "live/address_book.h"
#include "ops/key_watch.h"

/// What is checked before a node that is started by hand opens a socket. All throw InputError.
namespace ranpool::daemon {

class Role;

/// Reads the address book, and checks it against the deployment.
live::AddressBook read_book(const NodeOptions& options, config::Deployment& deployment,
                            bool is_dry_run = false);
/// Throws InputError if this server's host has another that counts as apart from it. `read_book` calls it,
/// and a process does again once it listens, since the other may be starting too.
void require_one_domain(const live::AddressBook& book, const protocol::Settings& settings,
                        const NodeOptions& options);
/// The nodes of the process, and where it listens.
std::vector<NodeId> hosted_nodes(const live::AddressBook& book, NodeId node);
std::vector<live::Address> listening_addresses(const live::AddressBook& book, NodeId node);
/// Beyond loopback, and under DPDK, only keys that are named with --keys and are private will do.
ops::KeyWatch keys_by_hand(const NodeOptions& options, const config::Deployment& deployment,
                           const live::AddressBook& book);

/// Makes those checks, and says what the node would do. It binds, sends and writes nothing.
std::string dry_run(const Role& role);

/// How long new traffic is carried.
std::string describe_duration(const config::Deployment& deployment);

}  // namespace ranpool::daemon
