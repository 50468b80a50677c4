#pragma once

#include "rig/check/run_facts.h"
#include "rig/sim/map_player.h"

/// What a schedule did to the servers, which decides the losses and gaps that no pool could have helped.
namespace ranpool::rig::search {

struct Played {
  const Scenario& scenario;
  const std::vector<Fault>& faults;
  const sim::MapHistory& maps;
};

/// Whether a server may have died before the pool could repair another's death.
bool crashes_overlap(const Played& played);
/// Whether ACKs waited for the disks, and none of those was put back or given up. No crashes may lose a block
/// then.
bool disks_keep_every_ack(const Played& played);
/// Whether the pool can know that nothing was lost: it had some peace before any site went, and the servers
/// that stopped from then on, or were added unheard while a site could still come to use them, are of one
/// failure domain at most.
bool is_sure_of_its_copies(const Played& played);
/// Of servers that were removed by force, and those that an old state folder replaced and a later one put
/// back.
std::vector<ReturnedSpool> returned_spools(const Played& played);
bool has_removed_a_site(const Played& played);

}  // namespace ranpool::rig::search
