#include "rig/scenario/upper_count.h"

#include <cmath>

#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"

namespace ranpool::rig {
namespace {

// Shares of a thread, with the reference application. See journal/upper-node-cost.md.
constexpr double kPerCarrier = 0.0011;
constexpr double kPerFullLayer = 0.034;
constexpr double kUsualUse = 0.8;

/// In a downlink slot, since submissions cannot wait for a quieter one as the uplink can.
double busy_threads(const Scenario& scenario) {
  using enum Direction;
  const protocol::Settings& settings = scenario.settings;
  const std::vector<double> uplink = site_loads(scenario, kUplink);
  const std::vector<double> downlink = site_loads(scenario, kDownlink);
  const auto& trace = scenario.traffic.trace_rows;
  double threads = 0;
  for (int id = 0; id < settings.carriers(); ++id) {
    const protocol::Carrier carrier = settings.carrier(id);
    if (carrier.prbs == 0) continue;
    double layers = carrier.ul_layers * (trace ? trace->load(settings.site_of_carrier(id))
                                               : carrier_load(scenario, kUplink, uplink, id));
    if (const double share = settings.slot_share(carrier, kDownlink); share > 0)
      layers += carrier.dl_layers * carrier_load(scenario, kDownlink, downlink, id) / share;
    threads += kPerCarrier + kPerFullLayer * layers * carrier.prbs_per_tick() / phy::kMaxPrbs;
  }
  return threads;
}

}  // namespace

int uppers_for_traffic(const Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  const double threads = busy_threads(scenario);
  if (threads <= settings.uppers) return settings.uppers;
  return std::min(
      {static_cast<int>(std::ceil(threads / kUsualUse)), settings.sites, protocol::Settings::kMaxUppers});
}

}  // namespace ranpool::rig
