#include "ops/key_report.h"

#include <fmt/core.h>
#include <prometheus/metric_family.h>

#include <sstream>

namespace ranpool::ops {
namespace {

constexpr const char* kVersion = "ranpool_key_version";
constexpr const char* kRefused = "ranpool_key_file_refused";

std::string line_of(NodeId node, const KeyClaim& claim) {
  return fmt::format("{} {} {} {:d} {} {}", node.name(), claim.version, claim.digest, claim.refuses_file,
                     claim.configuration, claim.map_version);
}

// An HMAC under the newest key, since the one that is being replaced may have been stolen. No label of a
// derived key begins with this word.
std::string proof_of(NodeId node, const KeyClaim& claim, const KeyFile& file, const node::Key& nonce) {
  return node::to_hex(node::derive_key(
      file.next.value_or(file.key), fmt::format("claim {} {}", node::to_hex(nonce), line_of(node, claim))));
}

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
    // The alert would compare its version with the master's.
    if (report.is_its_sites) continue;
    metric.label.push_back({"digest", report.file.digest()});
    metric.gauge.value = static_cast<double>(report.file.version);
    versions.metric.push_back(metric);
  }
  families.push_back(std::move(versions));
  families.push_back(std::move(refused));
}

bool KeyClaim::is_proven(NodeId node, const KeyFile& file, const node::Key& nonce) const {
  return proof == proof_of(node, *this, file, nonce);
}

std::string write_key_claims(const std::vector<KeyReport>& reports, std::uint32_t configuration,
                             std::int64_t map_version, const node::Key& nonce) {
  std::string page;
  for (const auto& [node, file, refuses_file, is_its_sites, revoked] : reports) {
    const KeyClaim claim{file.version, file.digest(), refuses_file, configuration, map_version};
    page += fmt::format("{} {}\n", line_of(node, claim), proof_of(node, claim, file, nonce));
  }
  return page;
}

std::map<NodeId, KeyClaim> read_key_claims(const std::string& page) {
  std::map<NodeId, KeyClaim> claims;
  std::istringstream in(page);
  std::string name;
  for (KeyClaim claim; in >> name >> claim.version >> claim.digest >> claim.refuses_file >>
                       claim.configuration >> claim.map_version >> claim.proof;) {
    if (const std::optional<NodeId> node = NodeId::parse(name)) claims[*node] = claim;
  }
  return claims;
}

}  // namespace ranpool::ops
