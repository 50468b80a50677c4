#include "ops/key_report.h"

#include <fmt/core.h>
#include <prometheus/metric_family.h>

#include <sstream>

namespace ranpool::ops {
namespace {

constexpr const char* kVersion = "ranpool_key_version";
constexpr const char* kRefused = "ranpool_key_file_refused";

}  // namespace

void add_key_metrics(const std::vector<KeyReport>& reports, std::vector<prometheus::MetricFamily>& families) {
  constexpr auto kGauge = prometheus::MetricType::Gauge;
  prometheus::MetricFamily versions{
      kVersion, "the version of the key file in use, with its digest", kGauge, {}};
  prometheus::MetricFamily refused{
      kRefused, "1 while the key file is unreadable, damaged or old", kGauge, {}};
  for (const KeyReport& report : reports) {
    prometheus::ClientMetric metric;
    metric.label = {{"kind", report.node.kind_name()}, {"node", report.node.name()}};
    metric.gauge.value = report.refuses_file ? 1 : 0;
    refused.metric.push_back(metric);
    metric.label.push_back({"digest", report.digest});
    metric.gauge.value = static_cast<double>(report.version);
    versions.metric.push_back(metric);
  }
  families.push_back(std::move(versions));
  families.push_back(std::move(refused));
}

std::optional<KeyReport> find_key_report(const std::string& metrics, NodeId node) {
  const std::string labels = fmt::format(R"({{kind="{}",node="{}")", node.kind_name(), node.name());
  const std::string start = kVersion + labels + ",digest=\"";
  const std::size_t at = metrics.find(start);
  if (at == std::string::npos) return std::nullopt;
  std::istringstream rest(metrics.substr(at + start.size(), 64));
  KeyReport report{node, 0, "", metrics.find(kRefused + labels + "} 0") == std::string::npos};
  char brace = 0;
  if (!(std::getline(rest, report.digest, '"') >> brace >> report.version)) return std::nullopt;
  return report;
}

}  // namespace ranpool::ops
