#include "rig/report/figures.h"

namespace ranpool::rig {

Report::Json carrier_figures(const RunContext& run, const Findings& findings) {
  const protocol::Settings& settings = run.settings;
  const Nanos duration = run.scenario.duration;
  Report::Json carriers = Report::Json::array();
  for (CarrierId id = 0; id < findings.carriers.size(); ++id) {
    const protocol::Carrier its = settings.carrier(id);
    if (its.prbs == 0) continue;
    const CarrierFindings& found = findings.carriers[id];
    const Sums& sums = found.sums;
    const auto use = [&](std::uint64_t prbs, Direction direction) {
      return ratio(prbs,
                   its.prbs_per_tick() * settings.slot_share(its, direction) * ratio(duration, kSlotTime));
    };
    carriers.push_back(
        {{"site", run.scenario.site_name(settings.site_of_carrier(id))},
         {"cell", run.scenario.cell_name(id)},
         {"carrier", id},
         {"prbs", its.prbs},
         {"ul_prb_util", use(sums[Sums::kFirstOfferPrbs], Direction::kUplink)},
         {"dl_prb_util", use(found.downlink_prbs, Direction::kDownlink)},
         {"first_try_bler", ratio(sums[Sums::kFirstTryFailures], sums[Sums::kFirstTries])},
         {"snr_db",
          found.snr_blocks > 0 ? Report::Json(ratio(found.snr_db_sum, found.snr_blocks)) : Report::Json()},
         {"uplink_mbps", 1000 * gbps(sums[Sums::kAckedBytes], duration)},
         {"downlink_mbps", 1000 * gbps(sums[Sums::kDownlinkBytes], duration)},
         {"attempts", sums.attempts()},
         {"refused", sums[Sums::kRefused]},
         {"missed", sums[Sums::kMissed]},
         {"refused_prb_share", ratio(sums[Sums::kRefusedPrbs], sums[Sums::kPrbs])},
         {"downlink_blank", sums[Sums::kDownlinkBlank]},
         {"downlink_blank_share", ratio(sums[Sums::kDownlinkBlank], sums[Sums::kDownlinkSlots])}});
  }
  return carriers;
}

}  // namespace ranpool::rig
