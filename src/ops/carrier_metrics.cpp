#include "ops/carrier_metrics.h"

#include <functional>

namespace ranpool::ops {
namespace {

using Counts = node::CarrierCounters;

struct Spelling {
  Counts::Count count;
  NodeKind keeper;
  const char* name;
  const char* help;
};

constexpr auto kSpellings = std::to_array<Spelling>({
    {Counts::kUplinkPrbs, NodeKind::kSite, "uplink_prbs_total",
     "site: PRBs of the carrier's attempts, however they ended"},
    {Counts::kRefusedPrbs, NodeKind::kSite, "refused_prbs_total", "site: PRBs of its refused attempts"},
    {Counts::kMissedPrbs, NodeKind::kSite, "missed_prbs_total", "site: PRBs of its missed attempts"},
    {Counts::kFirstTries, NodeKind::kSite, "first_tries_total",
     "site: first transmissions that were decoded in time"},
    {Counts::kFirstTryFailures, NodeKind::kSite, "first_try_failures_total",
     "site: first transmissions that did not pass"},
    {Counts::kDeliveredBytes, NodeKind::kUpper, "delivered_bytes_total",
     "upper: of the carrier's delivered blocks"},
    {Counts::kDownlinkSlots, NodeKind::kUpper, "downlink_slots_total",
     "upper: the carrier's slots that had data"},
    {Counts::kDownlinkBlank, NodeKind::kUpper, "downlink_blank_total",
     "upper: its slots that had data and did not air"},
    {Counts::kDownlinkPrbs, NodeKind::kUpper, "downlink_prbs_total",
     "upper: PRBs of the blocks that the application gave"},
    {Counts::kDownlinkBytes, NodeKind::kUpper, "downlink_bytes_total",
     "upper: of the blocks that the application gave"},
});

/// An upper node has counters for the whole pool, since sites move.
bool is_its_own(const Watched& node, const Counts& counts) {
  return node.id.kind() == NodeKind::kSite ||
         counts.get(Counts::kDeliveredBytes) + counts.get(Counts::kDownlinkSlots) > 0;
}

}  // namespace

void add_carrier_metrics(const std::vector<Watched>& nodes, std::vector<prometheus::MetricFamily>& families) {
  const auto add = [&](NodeKind keeper, const std::string& name, const char* help,
                       const std::function<std::optional<double>(const WatchedCarrier&)>& value_of) {
    const auto type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    families.push_back({"ranpool_carrier_" + name, help, type, {}});
    for (const Watched& node : nodes) {
      if (node.id.kind() != keeper) continue;
      for (const WatchedCarrier& carrier : node.carriers) {
        const std::optional<double> value = value_of(carrier);
        if (!value || !is_its_own(node, *carrier.counters)) continue;
        prometheus::ClientMetric& metric = families.back().metric.emplace_back();
        metric.label = {{"cell", carrier.cell},
                        {"kind", std::string(node.id.kind_name())},
                        {"node", node.id.name()},
                        {"site", carrier.site}};
        metric.counter.value = metric.gauge.value = *value;
      }
    }
  };
  for (const Spelling& one : kSpellings) {
    add(one.keeper, one.name, one.help,
        [&](const WatchedCarrier& carrier) { return static_cast<double>(carrier.counters->get(one.count)); });
  }
  add(NodeKind::kUpper, "snr_db", "upper: the receiver's mean over about the last 256 delivered blocks",
      [](const WatchedCarrier& carrier) { return carrier.counters->snr_db(); });
  add(NodeKind::kSite, "uplink_prbs_per_second", "site: the PRBs that the carrier's uplink slots have",
      [](const WatchedCarrier& carrier) { return carrier.prbs_a_second[0]; });
  add(NodeKind::kSite, "downlink_prbs_per_second", "site: the PRBs that its downlink slots have",
      [](const WatchedCarrier& carrier) { return carrier.prbs_a_second[1]; });
}

}  // namespace ranpool::ops
