#include "rig/scenario/sharing.h"

#include <bit>

namespace ranpool::rig {

Sharing::Sharing(const Scenario& scenario, const protocol::Carrier& carrier, Direction direction)
    : layers(carrier.block_layers(direction)), ports(layers), least_ports(layers) {
  const bool is_uplink = direction == Direction::kUplink;
  // Only a site that equalises can tell users apart.
  if (is_uplink && !scenario.settings.phy.combine_at_radio) return;
  // A phone has two transmitters and four receivers. A small carrier's layers stand for one device's.
  const bool is_massive = carrier.antennas > protocol::Carrier::kMostSentAntennas;
  const int of_a_phone = is_uplink && is_massive ? 2 : protocol::Carrier::kMaxBlockLayers;
  layers = std::min(layers, of_a_phone);
  const int stated = scenario.traffic.users_per_prb;
  const int all = carrier.layers(direction);
  if (const int wanted = std::min(stated > 0 ? stated : (all - 1) / of_a_phone + 1, all); wanted > 1) {
    layers = least_ports = static_cast<int>(std::bit_floor<unsigned>(std::min(all / wanted, layers)));
    users = stated > 0 ? wanted : all / layers;
    ports = users * layers;
  }
  // A trace has paired its users already.
  if (is_uplink && scenario.traffic.trace_rows && (is_massive || users > 1)) {
    ports = all;
    least_ports = 1;
  }
}

double full_prbs(const Scenario& scenario, Direction direction, CarrierId first, int count) {
  double prbs = 0;
  for (CarrierId id = first; id < first + count; ++id)
    prbs += scenario.settings.carrier(id).prbs_per_tick() * Sharing(scenario, id, direction).users;
  return prbs;
}

}  // namespace ranpool::rig
