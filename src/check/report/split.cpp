#include "check/report/split.h"

#include <fmt/core.h>

#include "check/report/figures.h"
#include "protocol/site_time.h"

namespace ranpool::rig {

nlohmann::ordered_json split_figures(const protocol::Settings& settings, double uplink_load) {
  const bool equalise = settings.phy.combine_at_radio;
  // Both are of all carriers in the mean tick.
  double ffts = 0;
  double added = 0;
  protocol::SiteTime dearest({}, equalise);
  for (CarrierId id = 0; id < static_cast<CarrierId>(settings.carriers()); ++id) {
    const protocol::Carrier carrier = settings.carrier(id);
    const protocol::SiteTime full(carrier, equalise);
    ffts += settings.slot_share(carrier, Direction::kUplink) * ratio(full.ffts, carrier.ticks_per_slot());
    added += uplink_load * ratio(full.added, carrier.ticks_per_slot());
    if (full.added > dearest.added) dearest = full;
  }
  const auto us = [](double time) { return std::round(time / 100) / 10; };
  const int carriers = settings.real_carriers();
  const Nanos budget = protocol::time_to_equalise(settings.as_founded());
  const Nanos cores = budget > 0 ? (dearest.added + budget - 1) / budget : 0;
  std::string reading = fmt::format(
      "the sites {}. By the table, that takes them {:g} us a carrier-slot, beside {:g} for the uplink's FFTs",
      equalise ? "equalise, and send layers" : "compress, and send every antenna", us(ratio(added, carriers)),
      us(ratio(ffts, carriers)));
  if (equalise) {
    reading += fmt::format(". They have {} us of the deadline, in which a full carrier needs {} core{}",
                           budget / micros(1), cores, cores == 1 ? "" : "s");
  }
  return {{"name", split_name(equalise)},
          {"site_added_us", us(ratio(added, carriers))},
          {"site_ffts_us", us(ratio(ffts, carriers))},
          {"site_added_cores", ratio(added, kSlotTime)},
          {"site_ffts_cores", ratio(ffts, kSlotTime)},
          {"site_budget_us", budget / micros(1)},
          {"cores_to_equalise", cores},
          {"reading", reading}};
}

}  // namespace ranpool::rig
