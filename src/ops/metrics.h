#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "ops/health.h"
#include "ops/key_report.h"
#include "ops/page_server.h"
#include "ops/watched.h"

namespace ranpool::ops {

inline constexpr const char* kScrapeFile = "prometheus.yml";
inline constexpr const char* kAlertsFile = "alerts.yml";

/// Serves nodes' counters to Prometheus at http://ADDRESS/metrics. Its thread takes the CPUs and the priority
/// of the thread that calls `listen`.
class MetricsServer {
 public:
  /// Port 0 takes a free one. With `health`, which outlives it, it also serves /healthz and /readyz.
  MetricsServer(live::Address address, std::vector<Watched> nodes, const Health* health);
  ~MetricsServer();

  /// Throws std::runtime_error if it cannot, and may then be called again.
  void listen();
  bool is_listening() const { return server_ != nullptr; }
  live::Address address() const { return address_; }
  /// The first node of each process that the pool map does not expect to run, by its address. From any
  /// thread.
  void set_spares(std::map<std::string, NodeId> spares) const;
  /// With the same nodes, and their carriers in that version. From any thread.
  void set_configuration(std::uint32_t version, std::vector<Watched> nodes) const;
  /// From any thread.
  void set_keys(std::vector<KeyReport> keys) const;
  /// Returns when a scrape has begun since the call, or after this long.
  void wait_for_scrape(double seconds) const;

 private:
  class Collector;

  live::Address address_;
  const Health* health_;
  std::unique_ptr<Collector> collector_;
  std::unique_ptr<PageServer> server_;
};

struct ScrapeTarget {
  std::string address;  ///< `host:port`
  NodeId member = {};   ///< the first node of its process, if it has one of its own
};
/// Writes a Prometheus configuration for these targets into `folder`, and the alert rules.
void write_scrape_configuration(const std::filesystem::path& folder,
                                const std::vector<ScrapeTarget>& targets);

/// The program's release.
std::string_view version();

}  // namespace ranpool::ops
