#include "api/du/layout.h"

#include <fmt/core.h>

#include "base/error.h"

namespace ranpool::du {

Layout::Layout(protocol::Settings of_pool, int its_site) : settings(std::move(of_pool)), site(its_site) {
  // For the thread that answers.
  constexpr Nanos kToWake = kSlotTime / 2;
  if (site < 0 || site >= settings.sites)
    throw InputError(fmt::format("there is no site-{}; the pool has {}", site, settings.sites));
  if (settings.uppers != settings.sites)
    throw InputError("a DU is its own upper node, so pool.uppers must equal sites");
  for (int index = 0; index < settings.carriers_per_site; ++index) {
    const protocol::Carrier carrier = settings.carrier(site, index);
    if (carrier.prbs > 0 && carrier.block_check != protocol::BlockCheck::kCrc)
      throw InputError("a DU's blocks are standard ones, so carrier.block_check must be crc");
    cells.push_back({.prbs = carrier.prbs,
                     .scs_khz = carrier.scs_khz,
                     .antennas = carrier.antennas,
                     .ul_layers = carrier.ul_layers,
                     .dl_layers = carrier.dl_layers,
                     .tdd_pattern = carrier.duplex == protocol::Duplex::kTdd ? settings.tdd_pattern : "",
                     .slot_time = Time(carrier.slot_time()),
                     .pusch_lead = Time((settings.plan_lead_slots + 1) * kSlotTime - carrier.slot_time()),
                     .answer_within = Time(settings.deadline + kDelivery + kToWake),
                     .pdsch_lead = Time(settings.downlink_lead_slots * kSlotTime),
                     .pdsch_advance = Time(settings.downlink_advance)});
  }
}

}  // namespace ranpool::du
