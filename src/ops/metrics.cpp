#include "ops/metrics.h"

#include <fmt/core.h>
#include <malloc.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <fstream>
#include <mutex>

#include "base/arena.h"
#include "ops/carrier_metrics.h"
#include "protocol/fingerprint.h"

namespace ranpool::ops {
namespace {

constexpr std::string_view kAlerts =
#include "alerts.inc"
    ;

constexpr std::string_view kMissedPrefix = "missed_";

// A counter's help starts with the kinds of node that keep it, unless all do.
bool is_kept_by(const node::CounterInfo& info, NodeId node) {
  const std::size_t colon = info.help.find(':');
  const std::string_view kinds = info.help.substr(0, colon);
  return colon == std::string_view::npos || kinds == "runtime" ||
         kinds.find(node.kind_name()) != std::string_view::npos;
}

/// How a counter is spelt by Prometheus's conventions.
struct Spelling {
  std::string name;
  std::string help;
  std::string cause;
  double divisor = 1;
};

Spelling spell(const node::CounterInfo& info) {
  const std::string_view name = info.name;
  std::string help(info.help);
  if (name.starts_with(kMissedPrefix)) {
    return {"ranpool_missed_by_cause_total", "site: missed attempts, by how far they got",
            std::string(name.substr(kMissedPrefix.size()))};
  }
  if (name.ends_with("_ns")) {
    if (const std::size_t nano = help.rfind("nano"); nano != std::string::npos) help.erase(nano, 4);
    return {
        fmt::format("ranpool_{}_seconds{}", name.substr(0, name.size() - 3), info.is_gauge() ? "" : "_total"),
        help, "", 1e9};
  }
  return {fmt::format("ranpool_{}{}", name, info.is_gauge() ? "" : "_total"), help, ""};
}

std::vector<prometheus::ClientMetric::Label> labels_of(const Watched& node) {
  std::vector<prometheus::ClientMetric::Label> labels = {{"kind", std::string(node.id.kind_name())},
                                                         {"node", node.id.name()}};
  if (!node.site.empty()) labels.push_back({"site", node.site});
  return labels;
}

prometheus::MetricFamily flags(std::string name, std::string help) {
  return {std::move(name), std::move(help), prometheus::MetricType::Gauge, {}};
}

void raise(prometheus::MetricFamily& family, std::vector<prometheus::ClientMetric::Label> labels) {
  prometheus::ClientMetric& metric = family.metric.emplace_back();
  metric.label = std::move(labels);
  metric.gauge.value = 1;
}

// Resident memory follows the highest peak so far, and so cannot show a leak.
prometheus::MetricFamily memory() {
  prometheus::MetricFamily family =
      flags("ranpool_memory_bytes", "what this process has allocated now, and its arenas' peak");
  const Arena::Usage arenas = Arena::usage();
  const struct mallinfo2 heap = mallinfo2();
  for (const auto& [part, bytes] : {std::pair{"arenas", arenas.allocated},
                                    {"arenas_peak", arenas.touched},
                                    {"heap", heap.uordblks + heap.hblkhd}}) {
    raise(family, {{"part", part}});
    family.metric.back().gauge.value = static_cast<double>(bytes);
  }
  return family;
}

// The counters hold each bucket apart, and Prometheus wants them added up.
prometheus::MetricFamily latency(const std::vector<Watched>& nodes) {
  prometheus::MetricFamily family{"ranpool_verdict_latency_seconds",
                                  "site: air time from a slot's end to the verdict that stood",
                                  prometheus::MetricType::Histogram,
                                  {}};
  for (const Watched& node : nodes) {
    if (node.id.kind() != NodeKind::kSite) continue;
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = labels_of(node);
    auto& histogram = metric.histogram;
    for (std::size_t bucket = 0; bucket <= node::kLatencyBounds.size(); ++bucket) {
      histogram.sample_count += node.counters->get(
          static_cast<node::Counter>(static_cast<std::size_t>(node::Counter::verdicts_by_250us) + bucket));
      histogram.bucket.push_back(
          {histogram.sample_count, bucket < node::kLatencyBounds.size()
                                       ? static_cast<double>(node::kLatencyBounds.at(bucket)) / 1e9
                                       : std::numeric_limits<double>::infinity()});
    }
    histogram.sample_sum = static_cast<double>(node.counters->get(node::Counter::verdicts_latency_ns)) / 1e9;
  }
  return family;
}

PageServer::Reply ok_unless(const std::string& causes) {
  return {causes.empty() ? "ok\n" : causes, causes.empty()};
}

void write_file(const std::filesystem::path& file, std::string_view text) {
  if (!(std::ofstream(file) << text << std::flush)) throw std::runtime_error("cannot write " + file.string());
}

}  // namespace

class MetricsServer::Collector {
 public:
  explicit Collector(std::vector<Watched> nodes) : nodes_(std::move(nodes)) {}

  std::uint64_t scrapes() const { return scrapes_; }
  void set_configuration(std::uint32_t version, std::vector<Watched> nodes) {
    const std::scoped_lock lock(mutex_);
    configuration_ = version;
    with_carriers_ = std::move(nodes);
  }
  void set_spares(std::map<std::string, NodeId> spares) {
    const std::scoped_lock lock(mutex_);
    spares_ = std::move(spares);
  }
  void set_keys(std::vector<KeyReport> keys) {
    const std::scoped_lock lock(mutex_);
    keys_ = std::move(keys);
  }

  PageServer::Reply claim_keys(std::string_view query) const {
    const std::optional<node::Key> nonce = node::key_from_hex(query);
    if (!nonce) return {"this page is for `ranpool keys`, which sends a nonce\n", false};
    const std::scoped_lock lock(mutex_);
    const std::int64_t map_version =
        nodes_.empty() ? 0 : nodes_.front().counters->get(node::Counter::map_version);
    return {write_key_claims(keys_, configuration_, map_version, *nonce)};
  }

  std::vector<prometheus::MetricFamily> collect() const {
    ++scrapes_;
    std::vector<prometheus::MetricFamily> families;
    for (std::size_t index = 0; index < node::kCounterInfo.size(); ++index) {
      const node::CounterInfo& info = node::kCounterInfo[index];
      if (info.name.starts_with("verdicts_")) continue;
      const Spelling spelling = spell(info);
      if (families.empty() || families.back().name != spelling.name) {
        const auto type = info.is_gauge() ? prometheus::MetricType::Gauge : prometheus::MetricType::Counter;
        families.push_back({spelling.name, spelling.help, type, {}});
      }
      for (const Watched& node : nodes_) {
        if (!is_kept_by(info, node.id)) continue;
        prometheus::ClientMetric& metric = families.back().metric.emplace_back();
        metric.label = labels_of(node);
        if (!spelling.cause.empty()) metric.label.push_back({"cause", spelling.cause});
        const std::int64_t value = node.counters->get(static_cast<node::Counter>(index));
        metric.counter.value = metric.gauge.value = static_cast<double>(value) / spelling.divisor;
      }
    }
    families.push_back(latency(nodes_));
    const std::scoped_lock lock(mutex_);
    add_carrier_metrics(with_carriers_, families);
    families.push_back(memory());
    families.push_back(flags("ranpool_build_info", "1, with the program's release and protocol version"));
    for (const Watched& node : nodes_) {
      raise(families.back(), {{"node", node.id.name()},
                              {"protocol", std::to_string(protocol::kVersion)},
                              {"version", std::string(version())}});
    }
    families.push_back(flags("ranpool_spare", "1 for each process that the pool map does not expect to run"));
    for (const auto& [address, spare] : spares_) raise(families.back(), {{"spare", spare.name()}});
    families.push_back(flags("ranpool_spare_address", "1 for the address of each such process"));
    for (const auto& [address, spare] : spares_) raise(families.back(), {{"address", address}});
    families.push_back(
        flags("ranpool_configuration_version", "the version of the configuration that the node has taken"));
    for (const Watched& node : nodes_) {
      raise(families.back(), labels_of(node));
      families.back().metric.back().gauge.value = configuration_;
    }
    add_key_metrics(keys_, families);
    std::erase_if(families, [](const auto& family) { return family.metric.empty(); });
    return families;
  }

 private:
  std::vector<Watched> nodes_;
  mutable std::mutex mutex_;
  std::uint32_t configuration_ = 0;
  std::vector<Watched> with_carriers_ = nodes_;
  std::map<std::string, NodeId> spares_;
  std::vector<KeyReport> keys_;
  mutable std::atomic<std::uint64_t> scrapes_ = 0;
};

MetricsServer::MetricsServer(live::Address address, std::vector<Watched> nodes, const Health* health)
    : address_(address), health_(health), collector_(std::make_unique<Collector>(std::move(nodes))) {}

void MetricsServer::listen() {
  const auto scrape = [this](std::string_view /*query*/) {
    return PageServer::Reply{prometheus::TextSerializer().Serialize(collector_->collect())};
  };
  std::vector<PageServer::Page> pages = {{"/metrics", "text/plain; version=0.0.4; charset=utf-8", scrape}};
  pages.push_back(
      {kKeysPage, "text/plain", [this](std::string_view query) { return collector_->claim_keys(query); }});
  if (health_ != nullptr) {
    pages.push_back({"/healthz", "text/plain",
                     [this](std::string_view /*query*/) { return ok_unless(health_->why_unhealthy()); }});
    pages.push_back({"/readyz", "text/plain",
                     [this](std::string_view /*query*/) { return ok_unless(health_->why_unready()); }});
  }
  try {
    server_ = std::make_unique<PageServer>(address_, std::move(pages));
  } catch (const std::exception&) {
    throw std::runtime_error("cannot serve metrics on " + address_.text() + ": is that TCP port taken?");
  }
  address_.port = server_->port();
}

MetricsServer::~MetricsServer() = default;

void MetricsServer::set_spares(std::map<std::string, NodeId> spares) const {
  collector_->set_spares(std::move(spares));
}

void MetricsServer::set_configuration(std::uint32_t version, std::vector<Watched> nodes) const {
  collector_->set_configuration(version, std::move(nodes));
}

void MetricsServer::set_keys(std::vector<KeyReport> keys) const { collector_->set_keys(std::move(keys)); }

std::string_view version() { return RANPOOL_VERSION; }

void MetricsServer::wait_for_scrape(double seconds) const {
  constexpr live::WallNanos kPoll = live::kWallSecond / 20;
  const std::uint64_t before = collector_->scrapes();
  const live::WallNanos end = live::wall_now() + static_cast<live::WallNanos>(seconds * live::kWallSecond);
  while (collector_->scrapes() == before && live::wall_now() < end) live::sleep_for(kPoll);
  // For the answer to be sent.
  live::sleep_for(kPoll);
}

void write_scrape_configuration(const std::filesystem::path& folder,
                                const std::vector<ScrapeTarget>& targets) {
  std::string text = fmt::format(
      "global: {{scrape_interval: 1s, evaluation_interval: 5s}}\n"
      "rule_files: [{}]\n"
      "scrape_configs:\n"
      "  - job_name: ranpool\n"
      "    static_configs:\n",
      kAlertsFile);
  for (const auto& [address, member] : targets) {
    text += fmt::format("      - {{targets: [\"{}\"]{}}}\n", address,
                        member ? fmt::format(", labels: {{member: {}}}", member.name()) : "");
  }
  write_file(folder / kAlertsFile, kAlerts);
  write_file(folder / kScrapeFile, text);
}

}  // namespace ranpool::ops
