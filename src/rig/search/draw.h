#pragma once

#include "rig/search/timeline.h"

namespace ranpool::rig::search {

inline constexpr int kLeastMtu = protocol::Settings::kLeastMtu;

/// A small random network, with no events. Its largest block is always possible.
Scenario draw_small_network(std::uint64_t seed, Dice& dice);

/// Gives each carrier of a finished schedule its own spacing, width, duplex, antennas, layers and block
/// check.
void draw_carriers(Scenario& scenario, Dice& dice);

/// Events of every kind, with server crashes one at a time. May lengthen the scenario to fit them.
void draw_faults(Scenario& scenario, Dice& dice);
/// A few of those that end no server's life, on top of any other events.
void draw_noise(Scenario& scenario, Dice& dice);
/// Reboots, crashes together, power cuts, full disks and large steps of clocks, on top of any other events.
/// Ends with a probe.
void draw_disasters(Scenario& scenario, Dice& dice);
/// Moves of sites, and drains and absences of upper nodes, often with another fault in the middle. They come
/// on top of any other events, in a network with several upper nodes.
void draw_moves(Scenario& scenario, Dice& dice);
/// Traffic at every site, a while after the last event.
void end_with_probe(Scenario& scenario);

/// Often no spool, since one can hide the loss of a block's last copy; otherwise often a bad disk.
void draw_spool(Scenario& scenario, Dice& dice);
/// Makes the ACKs of a finished schedule wait for the disks, which are then fast enough for that.
void draw_acks_after_disk(Scenario& scenario, Dice& dice);
/// Adds an outage of the upper layers, and in it a power cut of every server, after all other faults.
void draw_power_cut(Scenario& scenario, Dice& dice);

/// A network from the whole documented range with surges, and often the death of a server or rack in one.
Scenario draw_surges(std::uint64_t seed, Dice& dice);
/// A TDD pool whose lasting load fills its cores, and then a surge, most often with a server's death in it.
Scenario draw_full_pool(std::uint64_t seed, Dice& dice);

/// A small network whose map changes while followers are cut off or lag, or whose nodes reboot with wrong
/// clocks into replays. Ends with a probe.
Scenario draw_stale(std::uint64_t seed, Dice& dice);

/// A tiny network with the witness's ends, whose nodes are restored from snapshots, cloned, and replaced
/// while they run on.
Scenario draw_ledger(std::uint64_t seed, Dice& dice);

}  // namespace ranpool::rig::search
