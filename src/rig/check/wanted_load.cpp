#include "rig/check/wanted_load.h"

#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"
#include "rig/traffic/arrivals.h"

namespace ranpool::rig {
namespace {

constexpr Slot kSlotsToBePlayedIn = 10;
/// The mean load serves for the rest, which may be years for nodes that were started by hand.
constexpr Slot kMostSlotsDrawn = slot_at(millis(1'000'000));
constexpr Nanos kLastSurgeDrawn = millis(86'400'000);
/// A surge asks for all that the air can carry, on purpose, and retransmissions come on top.
constexpr double kSurgeShareOfTheAir = 0.5;
/// A busy carrier's own bursts queue for the air, whatever the pool does. It is let off what would still wait
/// if new data had this share of the air, up to this many slots of it.
constexpr double kNewDataShareOfTheAir = 0.8;
constexpr double kMostSlotsLetOff = 25;

}  // namespace

WantedLoad::WantedLoad(const Scenario& scenario, Direction direction)
    : scenario_(scenario),
      direction_(direction),
      site_loads_(site_loads(scenario, direction)),
      end_(slot_at(scenario.duration) - kSlotsToBePlayedIn - std::ssize(scenario.tdd.pattern)) {}

std::uint64_t WantedLoad::traced_prbs(CarrierId carrier) const {
  const protocol::Settings& settings = scenario_.settings;
  TraceCursor rows = scenario_.traffic.trace_rows->rows(settings.site_of_carrier(carrier));
  std::uint64_t prbs = 0;
  for (const TraceRow* row = rows.peek(); row != nullptr && row->slot < end_; rows.pop(), row = rows.peek()) {
    if (row->carrier == carrier % settings.carriers_per_site) prbs += row->prbs;
  }
  return prbs;
}

WantedLoad::OfCarrier WantedLoad::of(CarrierId carrier) const {
  const int site = scenario_.settings.site_of_carrier(carrier);
  const bool traced = direction_ == Direction::kUplink && scenario_.traffic.trace_rows;
  OfCarrier wanted{.prbs = traced ? traced_prbs(carrier) : 0};

  std::vector<const Event*> surges;
  for (const Event& event : scenario_.events) {
    const auto& surged = direction_ == Direction::kUplink ? event.uplink_load : event.downlink_load;
    if (surged && std::ranges::binary_search(event.sites, site)) surges.push_back(&event);
  }
  const double load = traced ? 0 : carrier_load(scenario_, direction_, site_loads_, carrier);
  const int width = scenario_.settings.prbs_of(carrier);
  const TrafficModel model(scenario_, site, direction_, load,
                           static_cast<int>(carrier) % scenario_.settings.carriers_per_site);
  if (model.silent()) return wanted;
  const double air = width * scenario_.tdd.share(direction_);
  double usual_prbs = 0;
  double waiting = 0;
  double surge_prbs = 0;
  double surge_slots = 0;
  Slot drawn = kMostSlotsDrawn;
  for (const Event* surge : surges) drawn = std::max(drawn, slot_at(std::min(surge->end, kLastSurgeDrawn)));
  drawn = std::min(drawn, end_);
  usual_prbs = static_cast<double>(end_ - drawn) * load * width;
  for (Arrivals arrivals(model, carrier, 0); arrivals.slot() < drawn;) {
    const Nanos now = slot_start(arrivals.slot());
    int prbs = 0;
    arrivals.step([&](const Arrivals::Arrival& one) { prbs += one.prbs; });
    if (std::ranges::any_of(surges, [&](const Event* surge) { return surge->active_at(now); })) {
      surge_prbs += prbs;
      ++surge_slots;
    } else {
      usual_prbs += prbs;
      waiting = std::max(0.0, waiting + prbs - kNewDataShareOfTheAir * air);
    }
  }
  wanted.prbs += static_cast<std::uint64_t>(usual_prbs - std::min(waiting, kMostSlotsLetOff * air) +
                                            std::min(surge_prbs, kSurgeShareOfTheAir * air * surge_slots));
  wanted.surged = surge_slots > 0;
  return wanted;
}

}  // namespace ranpool::rig
