#pragma once

#include <spdlog/fwd.h>

#include <optional>

#include "live/news.h"
#include "ops/chore.h"
#include "ops/metrics.h"
#include "ops/notices.h"

namespace ranpool::ops {

/// The log and the metrics of some nodes.
class Monitor {
 public:
  struct Options {
    std::filesystem::path log_file;  ///< empty for standard error
    std::optional<std::uint16_t> metrics_port;
    std::uint32_t metrics_host = INADDR_LOOPBACK;
    /// For a node in service, which any TCP connection of its host could otherwise keep from starting.
    bool waits_for_metrics_port = false;
    /// What the nodes have to say themselves. It outlives the monitor.
    live::News* news = nullptr;
    /// Served beside the metrics. It outlives the monitor.
    const Health* health = nullptr;
  };

  /// `settings` and the counters outlive it. Its threads may use the CPUs that the calling thread may.
  Monitor(const protocol::Settings& settings, const std::vector<Watched>& nodes, const Options& options);

  /// Never from the slot path: it waits for the file, or a moment for the pipe.
  void log(spdlog::level::level_enum level, std::string_view text) const;
  /// Null if none are served.
  const MetricsServer* metrics() const { return metrics_.get(); }

 private:
  std::unique_ptr<MetricsServer> serve(const std::vector<Watched>& nodes, const Options& options) const;
  void listen_again() const;

  std::shared_ptr<spdlog::logger> logger_;
  std::unique_ptr<MetricsServer> metrics_;
  Notices notices_;
  Chore logging_;
};

}  // namespace ranpool::ops
