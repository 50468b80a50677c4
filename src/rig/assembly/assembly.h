#pragma once

#include <memory>

#include "node/node.h"
#include "rig/scenario/scenario.h"
#include "upper/application.h"

/// Puts product nodes together with the rig around them, the same way for both runtimes.
namespace ranpool::rig {

/// The size of what outlives the node's crashes: a site's devices, an application's cursors. 0 for a server.
std::size_t surviving_bytes(const Scenario& scenario, NodeId id);
/// A site's in releases 0.2.0 to 0.6.0, which is the start of today's.
std::size_t released_site_bytes(const Scenario& scenario);
/// As ru::KeptMemory::describes_itself.
bool site_describes_itself(const Scenario& scenario, Bytes surviving);

/// Leaves in `surviving` what outlives the node's host too.
void after_reboot(const Scenario& scenario, NodeId id, MutableBytes surviving);

/// One life of a server, site or upper node. `surviving` is 64-byte aligned, zeroed before the first life,
/// and otherwise as the last life left it, at whatever instruction it died. The arguments outlive the node.
/// The runtime records no event in a life before this call: the history's count settles the last life's work.
/// In a pool that grows to the scenario's sizes, the product's node starts with the settings `so_far`.
std::unique_ptr<node::Node> make_node(const Scenario& scenario, NodeId id, node::Host& host,
                                      MutableBytes surviving, const protocol::Settings* so_far = nullptr);
/// The same for an upper node that is started by hand, whose application syncs to the host's real disk.
std::unique_ptr<node::Node> make_upper_on_disk(const Scenario& scenario, int index, node::Host& host,
                                               MutableBytes surviving);
/// The same for one whose application keeps its ledgers in `storage`, which all upper nodes share.
std::unique_ptr<node::Node> make_sharing_upper(const Scenario& scenario, int index, node::Host& host,
                                               MutableBytes surviving,
                                               const std::shared_ptr<upper::Application>& storage,
                                               const protocol::Settings* so_far = nullptr);

/// What a site's surviving state says of its devices. Safe to call from another process while the site runs.
struct SiteProgress {
  std::uint64_t blocks_created = 0;  ///< numbered and not given up; more while it waits for its upper node
  std::uint64_t blocks_acked = 0;
};
/// New blocks stop at `duration`, but retransmissions go on. The pool has drained when, over all sites, the
/// blocks created and acknowledged are equal in number, and no server holds any.
SiteProgress site_progress(Bytes surviving);
/// From now on the site's devices give up each block that they would send again, so that the acknowledged
/// ones behind it are due to the application. Safe to call from another process.
void give_up_open_blocks(const Scenario& scenario, MutableBytes surviving);
/// Blocks that an upper node's application has been given. Safe to call from another process.
std::uint64_t blocks_delivered(Bytes surviving);

}  // namespace ranpool::rig
