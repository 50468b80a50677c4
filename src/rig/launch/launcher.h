#pragma once

#include <filesystem>

#include "daemon/folder.h"
#include "rig/capture/buffer.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

using daemon::kLogFile;

struct LaunchOptions {
  /// An empty folder.
  std::filesystem::path out;
  /// See live/bundle.h.
  bool bundle = true;
  /// Print no progress.
  bool quiet = false;
  /// Serve all nodes' metrics on this loopback port; 0 takes a free one.
  std::optional<std::uint16_t> metrics_port;
  /// How long to wait at the end for a scrape of the final totals.
  double last_scrape_s = 5;
  std::optional<CaptureOptions> capture;
  /// Servers and upper nodes that outside programs play; see `outside_nodes`.
  std::vector<NodeId> outside;
};

/// Plays a scenario on real processes of this program, lets the pool drain, stops them all, and leaves in the
/// folder what `report_run` needs. Throws if a node dies unasked or the user interrupts, with every process
/// gone and the history so far written.
void launch(const Scenario& scenario, const LaunchOptions& options);

}  // namespace ranpool::rig
