#pragma once

#include <string>
#include <vector>

#include "protocol/settings.h"

/// What a network's carriers come to together.
namespace ranpool::rig {

struct CarrierKind {
  protocol::Carrier carrier;
  CarrierId first = 0;
  int count = 0;
};

/// The carriers that are alike, in the order of their first.
std::vector<CarrierKind> carrier_kinds(const protocol::Settings& settings);
/// The commonest of those in words, such as `6 of 106 PRBs at 15 kHz, FDD, 2 antennas, 1 layer up and 2
/// down`.
std::string carriers_in_words(const protocol::Settings& settings);

/// The share of all carriers' PRBs that lie in slots of that direction.
double slot_share(const protocol::Settings& settings, Direction direction);
/// The share of the pool's ticks in which any carrier has a slot of that direction.
double busy_tick_share(const protocol::Settings& settings, Direction direction);
/// The same for the one carrier that has the fewest.
double least_tick_share(const protocol::Settings& settings, Direction direction);
/// After this many ticks, every carrier's slots repeat.
Slot period_in_ticks(const protocol::Settings& settings);

}  // namespace ranpool::rig
