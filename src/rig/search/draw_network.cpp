#include <algorithm>

#include "rig/scenario/carrier_mix.h"
#include "rig/search/draw.h"

namespace ranpool::rig::search {
namespace {

using protocol::Settings;

// Whatever is drawn, the largest block has to be possible once the faults are over: on the link, on the cores
// and in the held memory. Otherwise a stuck user would be the network's fault and not the protocol's.
constexpr double kGbpsPerPrb = 14 * phy::bfp_prb_bytes(16) * 8.0 / kSlotTime;

void draw_cluster(Scenario& scenario, Dice& dice) {
  Settings& s = scenario.settings;
  s.servers = dice.pick({2, 3, 3, 3, 4, 4, 5, 7});
  s.sites = dice.pick({1, 1, 2, 2, 3, 4, 6});
  s.uppers = std::min(s.sites, dice.pick({1, 1, 2}));
  s.carriers_per_site = dice.pick({1, 1, 2, 3});
  s.users_per_carrier = dice.pick({1, 2, 4, 8, 16});
  s.prbs = dice.pick({11, 24, 24, 51, 51, 106, 273});
  s.cores_per_server = s.prbs > 106 ? dice.pick({4, 4, 8, 96}) : dice.pick({1, 2, 2, 3, 4, 32});
  if (s.servers > 3 && dice.chance(0.3)) s.domains = dice.pick({2, 3});
  if (dice.chance(0.15)) s.tdd_pattern = dice.pick({"DDDSU", "DSUUU", "DU"});

  s.fibre_delay = micros(dice.pick({5, 75, 75, 75, 150}));
  s.mtu = dice.pick({kLeastMtu, 1500, 4000, 9000, 9000, 60'000});
  if (dice.chance(0.3)) s.link_gbps = std::ceil(kGbpsPerPrb * s.prbs * dice.scaled(2, 10) * 10 + 5) / 10;
  if (dice.chance(0.2)) s.fixed_width = dice.pick({9, 12, 16});
}

void draw_protocol(Scenario& scenario, Dice& dice) {
  Settings& s = scenario.settings;
  s.deadline = micros(dice.pick({2000, 2000, 2000, 2500, 4000}));
  s.plan_lead_slots = dice.pick({2, 2, 2, 3});
  s.downlink_lead_slots = dice.pick({3, 3, 3, 4});
  scenario.harq_processes = dice.pick({2, 8, 16, 16, 32});
  if (dice.chance(0.3)) s.silence = micros(dice.pick({100, 150, 300, 600}));
  if (dice.chance(0.25)) s.held_bytes = std::size_t{1024} * s.prbs * dice.pick({1, 2, 8});
  if (dice.chance(0.25)) s.kept_bytes = std::size_t{1} << 20;
  s.share_between_servers = dice.chance(0.8);
  if (dice.chance(0.08)) s.soft_state = protocol::SoftState::kNone;
}

void draw_work(Scenario& scenario, Dice& dice) {
  Settings& s = scenario.settings;
  if (dice.chance(0.5)) {
    s.phy.kind = phy::Config::Kind::kTunable;
    s.phy.us_per_block = dice.pick({5, 30, 30, 60});
  }
  const bool real = s.phy.kind == phy::Config::Kind::kLdpc && s.prbs <= 51 && dice.chance(0.1);
  scenario.simulation.phy = real ? Simulation::PhyMode::kReal : Simulation::PhyMode::kModelled;
  scenario.simulation.core_stalls = dice.chance(0.2);
  // A shared host's cores also stall for milliseconds, and may be half as fast as the tables'.
  Dice host(mix(scenario.seed, 5));
  if (scenario.simulation.core_stalls && host.chance(0.5)) {
    scenario.simulation.stalls_per_s = host.pick({2, 10, 40});
    scenario.simulation.stall = micros(host.pick({500, 3000, 3000, 10'000}));
  }
  if (host.chance(0.1)) scenario.simulation.slowdown = 2;

  Traffic& traffic = scenario.traffic;
  traffic.uplink_load = dice.pick({0.03, 0.1, 0.2, 0.4}) * slot_share(s, Direction::kUplink);
  traffic.downlink_load = dice.pick({0.0, 0.02, 0.06, 0.2}) * slot_share(s, Direction::kDownlink);
  traffic.small_share = dice.pick({0.05, 0.2, 0.2, 0.5});
  traffic.burst_slots = dice.pick({1, 3, 8});
  traffic.target_bler = dice.pick({0.01, 0.1, 0.1, 0.3});
  scenario.duration = millis(dice.pick({20, 40, 40, 80}));
}

/// A block that is decoded again from its site's samples must pass as it did at first, on any channel.
void draw_radio(Scenario& scenario, Dice& dice) {
  Settings& s = scenario.settings;
  if (s.phy.kind != phy::Config::Kind::kLdpc || s.prbs > 106 || dice.chance(0.8)) return;
  s.phy.antennas = dice.pick({2, 4});
  s.link_gbps *= s.phy.antennas;
  if (dice.chance(0.5)) return;
  using Model = Propagation::Model;
  scenario.propagation = {dice.pick({Model::kTdlA30, Model::kTdlC300}), dice.pick({10.0, 100.0})};
}

}  // namespace

Scenario draw_small_network(std::uint64_t seed, Dice& dice) {
  Scenario scenario;
  scenario.seed = seed;
  draw_cluster(scenario, dice);
  draw_protocol(scenario, dice);
  draw_work(scenario, dice);
  // These cost ten times as much, so they are rare. Long faults outlast the protocol's slowest timers, and a
  // large pool has servers that do not know each other, and more tiers of dealing.
  Dice rarely(mix(seed, 1));
  if (rarely.chance(0.02)) scenario.duration = millis(400);
  if (rarely.chance(0.02)) {
    scenario.settings.servers = rarely.pick({13, 20});
    scenario.settings.sites = 12;
  }
  Dice radio(mix(seed, 3));
  draw_radio(scenario, radio);
  if (Dice churn(mix(seed, 0x7573657273)); churn.chance(0.3))
    scenario.traffic.user_stay = churn.span(millis(2), millis(100));
  scenario.traffic.whole_pdsch_share = Dice(mix(seed, 0x7064736368)).pick({0.0, 0.0, 0.5, 1.0});
  if (Dice(mix(seed, 0x66617069)).chance(0.4)) scenario.simulation.mac = Simulation::Mac::kFapi;
  return scenario;
}

}  // namespace ranpool::rig::search
