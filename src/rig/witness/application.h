#pragma once

#include "node/node.h"
#include "rig/scenario/scenario.h"
#include "rig/witness/record.h"
#include "upper/application.h"

namespace ranpool::rig::witness {

/// What an application has synced. A copy of it is a backup.
struct Storage {
  struct Stream {
    Seq count = 0;  ///< of the user's next block
    bool has_ended = false;
    bool is_settled = false;
    RunId origin = 0;  ///< of the user that ended, if the pool knew it
  };

  std::map<int, std::map<std::uint32_t, upper::Entry>> ledgers;  ///< by site and key
  std::map<int, Boot> claims;
  std::map<std::pair<UserId, Generation>, Stream> streams;
  std::set<Name> blocks;
};

/// Whether all upper nodes have one Storage.
inline bool shares_storage_in(const Scenario& scenario) {
  return scenario.settings.uppers > 1 && scenario.simulation.shared_storage;
}

/// One life of an upper node, whose application checks each call against what the storage has as it syncs it.
/// A node that is fenced off counts `replaced`, and does nothing more. The arguments outlive it.
std::unique_ptr<node::Node> make_upper(const Scenario& scenario, int index, node::Host& host,
                                       Storage& storage, Record& record);

}  // namespace ranpool::rig::witness
