#include "rig/check/excuses.h"

#include <algorithm>
#include <cmath>

#include "rig/network/network.h"

namespace ranpool::rig {
namespace {

using Action = Event::Action;

/// A site's slot needs the site and servers, and never the upper layers.
bool cuts_a_slots_path(const Event& partition, NodeId site, int servers) {
  const auto servers_among = [](const std::vector<NodeId>& side) {
    return std::ranges::count(side, NodeKind::kServer, &NodeId::kind);
  };
  const bool to_all = partition.from.empty();
  const bool site_inside = std::ranges::count(partition.nodes, site) > 0;
  const bool site_outside = to_all ? !site_inside : std::ranges::count(partition.from, site) > 0;
  const bool server_inside = servers_among(partition.nodes) > 0;
  const bool server_outside =
      to_all ? servers_among(partition.nodes) < servers : servers_among(partition.from) > 0;
  return (server_inside && (server_outside || site_outside)) || (site_inside && server_outside);
}

/// Such loss also harms slots that lose no packet: servers take each other for dead and send no copy, and
/// sites come out of it with a backlog.
bool is_a_cut(const Event& event) { return lost_share(event) >= 0.5; }

}  // namespace

Excuse excuse_for(const Scenario& scenario, const RunFacts& facts, const NodeNotes& of_switch, NodeId site,
                  Slot slot) {
  const protocol::Settings& settings = scenario.settings;
  const Nanos from = slot_start(slot - settings.plan_lead_slots);
  const Nanos to = settings.deadline_of(slot);
  const auto meanwhile = [&](const auto& fault) {
    return fault.start <= to && from - kAftermath <= fault.end;
  };
  for (const Fault& fault : facts.faults) {
    if (stops(fault.action) && (fault.node == site || fault.node == NodeId::the_switch()) && meanwhile(fault))
      return {.outage = true};
  }
  Excuse excuse;
  double most_lost = 0;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (!meanwhile(event)) continue;
    if (event.action == Action::kPartition && cuts_a_slots_path(event, site, settings.servers))
      return {.outage = true};
    if (is_a_cut(event)) return {.outage = true};
    if (lost_share(event) <= most_lost || of_switch.plays_loss.contains(event.start)) continue;
    most_lost = lost_share(event);
    excuse.unrecorded_loss = index;
  }
  const history::LostPacket packet{static_cast<std::uint16_t>(site.index()), slot};
  if (std::binary_search(of_switch.lost_packets.begin(), of_switch.lost_packets.end(), packet))
    return {.lost_packet = true};
  return excuse;
}

std::uint64_t most_slots_lost_to_packets(const protocol::Settings& settings, const Event& event,
                                         const Sums& sums) {
  const auto attempts = static_cast<double>(sums.attempts());
  const auto prbs = static_cast<double>(sums[Sums::kPrbs] - sums[Sums::kRefusedPrbs]);
  constexpr int kWidestSamples = 16;
  const double bytes = prbs * phy::bfp_prb_bytes(kWidestSamples) * kSymbolsPerSlot * settings.phy.streams();
  // A plan, a grant, samples and a verdict cross the fronthaul, and an offer and a copy the office.
  const double on_fronthaul = 4 * attempts + bytes / settings.mtu;
  const double in_office = 2 * attempts + static_cast<double>(sums[Sums::kAdmittedBytes]) / settings.mtu;
  const double packets = (event.links == Event::Links::kPool ? 0 : on_fronthaul) +
                         (event.links == Event::Links::kFronthaul ? 0 : in_office);
  const double lost = packets * lost_share(event);
  // One packet can carry the plans or verdicts of all of a site's carriers.
  return static_cast<std::uint64_t>(std::ceil(lost + 5 * std::sqrt(lost))) * settings.carriers_per_site;
}

}  // namespace ranpool::rig
