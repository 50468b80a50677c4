#include <algorithm>

#include "protocol/groups.h"
#include "protocol/timing.h"
#include "rig/scenario/site_loads.h"
#include "sim/search/draw.h"

namespace ranpool::rig::search {
namespace {

using protocol::Carrier;
using protocol::Settings;

Carrier draw_carrier(const Settings& s, Dice& dice) {
  Carrier carrier;
  carrier.scs_khz = dice.pick({15, 30});
  carrier.prbs = dice.chance(0.5) ? s.prbs : std::min(s.prbs, dice.pick({15, 25, 52, 106}));
  // Mostly as in real networks.
  if (dice.chance(carrier.scs_khz == 30 ? 0.6 : 0.1)) carrier.duplex = protocol::Duplex::kTdd;
  carrier.antennas = dice.pick({1, 2, 2, 4});
  carrier.ul_layers = std::min(carrier.antennas, dice.pick({1, 2, 2, 4}));
  carrier.dl_layers = dice.pick({1, 2, 2, 3, 4});
  if (dice.chance(0.3)) carrier.block_check = protocol::BlockCheck::kCrc;
  return carrier;
}

/// So that the largest block stays possible.
void make_room(Settings& s, int streams_before) {
  s.link_gbps *= std::max(1, std::max(s.most_streams(), s.dl_layers / 2) / streams_before);
  s.held_bytes = std::min(s.held_bytes * s.ul_layers, Settings{}.held_bytes);
  s.phy.us_per_block /= s.ul_layers;
}

}  // namespace

void draw_carriers(Scenario& scenario, Dice& dice) {
  const Scenario alike = scenario;
  Settings& s = scenario.settings;
  if (s.tdd_pattern.empty()) s.tdd_pattern = dice.pick({"DDDSU", "DDDSU", "DSUUU", "DU"});
  const std::array loads = {site_loads(alike, Direction::kUplink), site_loads(alike, Direction::kDownlink)};
  for (int site = 0; site < s.sites; ++site) {
    // A carrier has as much data as the one that it replaces, for which the faults were spaced, if that fits.
    const auto utilisation = [&](Direction direction, const Carrier& carrier, int most_layers) {
      constexpr double kFullest = 0.5;
      const int layers = scenario.simulation.ends == Simulation::Ends::kWitness ? 1 : most_layers;
      const double room = s.slot_share(carrier, direction) * layers / carrier.ticks_per_slot();
      return std::min(loads.at(static_cast<std::size_t>(direction))[site] / room, kFullest);
    };
    Inventory::Site& one =
        scenario.inventory.sites.emplace_back(Inventory::Site{NodeId::site(site).name(), s.fibre_delay, {}});
    for (int left =
             s.carriers_per_site - (site > 0 && dice.chance(0.2) ? dice.below(s.carriers_per_site) : 0);
         left > 0; --left) {
      const Carrier carrier = draw_carrier(s, dice);
      one.carriers.push_back({carrier,
                              {utilisation(Direction::kUplink, carrier, carrier.ul_layers),
                               utilisation(Direction::kDownlink, carrier, carrier.dl_layers)}});
    }
  }
  apply_inventory(scenario);
  make_room(s, alike.settings.most_streams());
}

void draw_real_cells(Scenario& scenario, Dice& dice) {
  if (scenario.inventory.sites.empty()) draw_carriers(scenario, dice);
  Settings& s = scenario.settings;
  for (Inventory::Site& site : scenario.inventory.sites) {
    for (Inventory::Carrier& carrier : site.carriers) {
      carrier.offset_to_carrier = dice.pick({0, 0, 102, protocol::kMostOffsetToCarrier});
      if (carrier.duplex == protocol::Duplex::kFdd) continue;
      const Carrier plain = carrier;
      const std::string_view pattern = dice.pick({"DDDSU", "DDSUU", "DDDDDDDSUU", "DDSU"});
      if (dice.chance(0.5) && pattern != s.tdd_pattern) carrier.own_pattern = pattern;
      carrier.special_slot = dice.pick<protocol::SpecialSlot>({{}, {6, 4}, {6, 4}, {10, 2}, {3, 9}, {12, 0}});
      // It has as much data as before, if that fits.
      for (const Direction way : {Direction::kUplink, Direction::kDownlink}) {
        double& share = carrier.utilisation.at(static_cast<std::size_t>(way));
        share = std::min(share * s.slot_share(plain, way) / s.slot_share(carrier, way), std::max(share, 0.5));
      }
    }
  }
  apply_inventory(scenario);
}

void draw_arrays(Scenario& scenario, Dice& dice) {
  if (scenario.inventory.sites.empty()) draw_carriers(scenario, dice);
  Settings& s = scenario.settings;
  const Settings before = s;
  s.phy.combine_at_radio = true;
  s.by_symbol = false;
  scenario.traffic.users_per_prb = dice.pick({0, 0, 2, 8});
  for (Inventory::Site& site : scenario.inventory.sites) {
    for (Inventory::Carrier& carrier : site.carriers) {
      if (dice.chance(0.5)) continue;
      const Carrier small = carrier;
      carrier.antennas = dice.pick({8, 16, 32, 64});
      carrier.ul_layers = dice.pick({4, 8, 8});
      carrier.dl_layers = dice.pick({4, 6, 8, 16});
      // It has as much data as before.
      for (const Direction way : {Direction::kUplink, Direction::kDownlink})
        carrier.utilisation.at(static_cast<std::size_t>(way)) *=
            static_cast<double>(small.layers(way)) / carrier.layers(way);
    }
  }
  apply_inventory(scenario);
  make_room(s, before.most_streams());
  // The pool keeps its time to decode.
  s.deadline += protocol::Timing(s).samples_ready - protocol::Timing(before).samples_ready;
}

void draw_groups(Scenario& scenario, Dice& dice) {
  // Each carrier by itself, or about two of the first one's size together.
  constexpr double kAnyCarrier = 0.01;
  scenario.largest_group =
      std::max(dice.pick({0, 0, 2}) * size_of(scenario.settings.carrier(0)), kAnyCarrier);
}

}  // namespace ranpool::rig::search
