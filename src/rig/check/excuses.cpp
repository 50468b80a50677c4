#include "rig/check/excuses.h"

#include <algorithm>
#include <cmath>

namespace ranpool::rig {
namespace {

using Action = Event::Action;

double lost_share(const Event& event) {
  return event.action == Action::kImpair ? event.loss + event.corrupt + event.misroute : 0;
}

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

}  // namespace

Excuse excuse_for(const Scenario& scenario, const RunFacts& facts, NodeId site, Nanos from, Nanos to) {
  const auto meanwhile = [&](const auto& fault) {
    return fault.start <= to && from - kAftermath <= fault.end;
  };
  for (const Fault& fault : facts.faults) {
    if (stops(fault.action) && (fault.node == site || fault.node == NodeId::the_switch()) && meanwhile(fault))
      return {true, {}};
  }
  Excuse excuse;
  double most_lost = 0;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (!meanwhile(event)) continue;
    if (event.action == Action::kPartition && cuts_a_slots_path(event, site, scenario.settings.servers))
      return {true, {}};
    if (lost_share(event) <= most_lost) continue;
    most_lost = lost_share(event);
    excuse.lossy_event = index;
  }
  return excuse;
}

double most_slots_lost_to_packets(const Scenario& scenario, const RunFacts& facts, const Event& event,
                                  const std::vector<Sums>& timeline, Nanos bin_width) {
  double attempts = 0;
  double meanwhile = 0;
  for (Nanos bin = 0; bin < std::ssize(timeline); ++bin) {
    attempts += timeline[bin].attempts();
    if (bin * bin_width <= event.end && event.start < (bin + 1) * bin_width)
      meanwhile += timeline[bin].attempts();
  }
  // Some packets come with time, and some with the load.
  const double part =
      std::max(meanwhile / std::max(attempts, 1.0),
               std::min(static_cast<double>(event.end - event.start) / scenario.duration, 1.0));
  // Without the nodes' own count: a plan, a grant, samples and a verdict.
  const double packets = std::max<double>(facts.counter(node::Counter::datagrams_out), 4 * attempts);
  // As if each packet had two receivers.
  const double lost = 2 * part * packets * lost_share(event);
  // One packet can carry the plans or verdicts of all of a site's carriers.
  return std::ceil(lost + 5 * std::sqrt(lost)) * scenario.settings.carriers_per_site;
}

}  // namespace ranpool::rig
