#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "rig/sizing/runs.h"
#include "rig/sizing/shapes.h"

/// Finds the pool and fronthaul that hold a scenario through the loss of any one server or rack.
namespace ranpool::rig::sizing {

/// What an estimate has found to be the least that holds. 0 is not known.
struct Start {
  double cores = 0;  ///< after the loss
  double gbps = 0;
};

struct Options {
  Shapes shapes;
  int carriers = 1;
  double uplink_share = 1;  ///< of the slots
  double site_gbps = 0;     ///< what the sites have
  double port_gbps = 100;   ///< what the servers have
  double margin = 0.2;
  /// Runs that judge each step of the search, and fresh ones that the answer must hold in.
  int search_runs = 16;
  int final_runs = 60;
  bool has_peaks = false;  ///< in which some of those runs lose their server
  /// With the name of the step. Called on several threads, one at a time.
  std::function<void(std::string_view, const Verdict&)> on_verdict;
  /// In the same way, with the answer if the search were to end now, whenever that changes.
  std::function<void(const Size&)> on_best = {};
  Start start = {};
};

/// One resource, with plenty of the others.
struct Need {
  double least = 0;
  /// The largest size that was too small. None if the least possible one held.
  std::optional<Verdict> too_small;
};

struct Answer {
  /// None if no size held. `check` then says why.
  std::optional<Size> size;
  Need cores;  ///< those left after the loss
  Need link;
  /// Only searched for if the sites' links, less the margin, are too slow.
  std::optional<Need> site_link;
  /// The same for the ports of the servers that were chosen.
  std::optional<Need> port;
  /// The final runs, none of which had a part in choosing the size.
  Verdict check;
  /// The same for a fronthaul that copies nothing, so that sites send to each of their two servers. None
  /// unless `check` held.
  std::optional<Verdict> without_multicast;
  /// Of the day's loads that were not searched, the runs of the one in which the size is least sure to hold.
  std::optional<Verdict> other_hour;

  /// The share of runs that the size holds in is at least this, with 95% confidence.
  double assured_share() const;
  /// The same for the least sure hour of the day. In `other_hour`, what no size can change does not count.
  double assured_share_in_every_hour() const;
};

/// Bisects the cores and the link apart, to within 4%, for sizes that hold over a step's runs together: a
/// mean repeats better than the worst case. Adds the margin, and finds the ports for those servers. Then
/// grows whatever strains the worst final run, until a fresh set holds with room to spare, and takes back
/// what it then does not need. A search assumes that more never holds less, but the final runs do not. Last,
/// it does the same for two copies of the uplink, from twice that link. If the answer does not hold another
/// of the day's loads, it searches again with that one too.
Answer find_size(Runs& runs, const Options& options);

/// Only its first step: the cores that must be left after the loss, if any are enough.
std::optional<double> least_cores(Runs& runs, const Options& options);

/// For each site, the cores of a box of its own that holds in three runs of four, or 0 if none does.
std::vector<int> size_boxes(Runs& runs, int sites, int count,
                            const std::function<Trial(int site, int cores, int run)>& play_box);

}  // namespace ranpool::rig::sizing
