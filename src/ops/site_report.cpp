#include "ops/site_report.h"

#include <nlohmann/json.hpp>

namespace ranpool::ops {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteReport, pairs, verdicts)

SiteReport report_of(const Watched& site) {
  SiteReport report;
  for (const WatchedCarrier& carrier : site.carriers) {
    if (const auto pair = carrier.counters->pair()) report.pairs.insert(*pair);
  }
  auto bucket = static_cast<std::size_t>(node::Counter::verdicts_by_250us);
  for (std::int64_t& count : report.verdicts)
    count = site.counters->get(static_cast<node::Counter>(bucket++));
  return report;
}

std::string write_site_reports(const std::vector<Watched>& nodes) {
  std::map<int, SiteReport> reports;
  for (const Watched& node : nodes) {
    if (node.id.kind() == NodeKind::kSite) reports[node.id.index()] = report_of(node);
  }
  return nlohmann::json(reports).dump() + "\n";
}

std::map<int, SiteReport> read_site_reports(const std::string& page) try {
  return nlohmann::json::parse(page).get<std::map<int, SiteReport>>();
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace ranpool::ops
