#pragma once

#include "live/address_book.h"
#include "node/keys.h"
#include "rig/launch/node_process.h"
#include "rig/scenario/scenario.h"

/// What is checked before a node that is started by hand opens a socket. All throw InputError.
namespace ranpool::rig {

/// A planted bug is for `simulate`, `search` and `run`, whose nodes carry only the rig's own data.
void refuse_planted_bug(const Scenario& scenario);
/// Reads the address book, and checks it against the scenario.
live::AddressBook read_book(const NodeOptions& options, Scenario& scenario);
/// The nodes of the process, and where it listens.
std::vector<NodeId> hosted_nodes(const live::AddressBook& book, NodeId node);
std::vector<live::Address> listening_addresses(const live::AddressBook& book, NodeId node);
/// Beyond loopback, only keys that are named with --keys and are private will do.
node::Keyring keys_by_hand(const NodeOptions& options, const Scenario& scenario,
                           const live::AddressBook& book);

/// Makes those checks, and says what the node would do. It binds, sends and writes nothing.
std::string dry_run(const NodeOptions& options);

/// How long new traffic is carried.
std::string describe_duration(const Scenario& scenario);

}  // namespace ranpool::rig
