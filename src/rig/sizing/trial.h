#pragma once

#include <functional>
#include <limits>
#include <map>
#include <string>

#include "rig/report/report.h"
#include "rig/scenario/scenario.h"

/// One simulated run of a scenario at one size.
namespace ranpool::rig::sizing {

struct Size {
  int servers = 0;
  int cores_per_server = 0;
  double gbps = 0;         ///< the shared link
  double site_gbps = 0;    ///< each site's own
  double port_gbps = 100;  ///< each server's and upper node's
  int uplink_copies = 1;   ///< as in the settings

  int cores() const { return servers * cores_per_server; }
  auto operator<=>(const Size&) const = default;
};

/// The shares that `held` allows.
inline constexpr double kMostRefused = 0.001;
inline constexpr double kMostBlank = 0.005;

/// Of so many runs, so many lose their server within a peak. That is out of step with the victims' turns.
inline constexpr int kRunsInTurn = 7;
inline constexpr int kRunsInPeaks = kRunsInTurn / 2;

struct Trial {
  /// But for the two shares below, which one block can decide in a short run.
  bool sound = false;
  std::string note;  ///< why not
  /// Means over the run, for first guesses.
  double busy_cores = 0;
  double gbps = 0;
  double refused = 0;  ///< of PRBs
  double blank = 0;    ///< of downlink slots
  std::map<std::string, std::int64_t> refused_for = {};
  int worst_site = 0;
  /// Why the report does not hold it, of the reasons that no size can change.
  std::string at_any_size = {};
  int load = 0;  ///< which of those that `Runs` plays

  /// Above 1 if the run by itself is not held.
  double strain() const {
    return sound ? std::max(refused / kMostRefused, blank / kMostBlank)
                 : std::numeric_limits<double>::infinity();
  }
};

/// The commonest of Trial::refused_for, or nothing.
std::string main_cause(std::map<std::string, std::int64_t> refused_for);

/// The air time that a run needs. The model's traffic is the same throughout, so many short runs show more
/// than a long one. That is `wanted`, if not 0.
/// Events and traces are played whole.
Nanos run_length(const Scenario& scenario, Nanos wanted);

/// How much longer work takes on a server of this many cores than the simulator's costs say. They are those
/// of a small one.
double large_server_slowdown(int cores);

/// The scenario as it is sized, for any pool of at least `fewest_servers`: with UDP priced as on a real
/// network, and without an earlier answer's charge for large servers. Throws InputError for what would decide
/// the size by itself.
Scenario to_be_sized(Scenario scenario, int fewest_servers, int most_cores);

/// Whether it has a surge or a trace.
bool has_peaks(const Scenario& scenario);

/// Deals a sheet's sites to servers and shards by these weights, and not by its own loads. `at_size` and
/// `with_a_loss` keep them.
void deal_sites(Scenario& scenario, const std::vector<double>& weights);

/// The scenario at this size, with the charge for large servers. Throws InputError if the size is not
/// possible.
Scenario at_size(const Scenario& scenario, const Size& size);
/// Run number `run` has a seed of its own and loses a server, or a rack if there are racks, before any event
/// or row of a trace, or in three runs of seven within a surge or trace. One run in four loses the busiest
/// server, and the others take turns. That loss takes the place of the scenario's own, whose moment one run
/// in eight keeps.
Scenario with_a_loss(const Scenario& scenario, const Size& size, int run);
/// The network cut down to some sites, with their mean load and the events that name them, and no trace. It
/// is not checked.
Scenario only_sites(const Scenario& scenario, const std::vector<int>& sites);
/// One site by itself, with a box of `cores` beside its radio, and nothing lost.
Scenario site_alone(const Scenario& scenario, int site, int cores, int run);

/// Judged as by the report's `held`, but for what no size can change.
Trial play(const Scenario& scenario);
Trial trial_of(const Scenario& scenario, const Report& report);
using Play = std::function<Trial(const Scenario&)>;

/// For a run of `with_a_loss` that `failed`: whether the MTU or a single site is to blame, in sentences.
/// More servers and faster links help against neither. It plays the run up to twice more.
std::vector<std::string> hidden_limits(const Scenario& scenario, const Size& size, int run,
                                       const Trial& failed, const Play& player = play);
/// The same of the deadline. A longer one stands in for cores, so it is to blame only where no size holds.
std::optional<std::string> deadline_limit(const Scenario& scenario, const Size& size, int run,
                                          const Play& player);
/// Each of those sentences has this after the name of its limit.
inline constexpr std::string_view kIsALimit = " is a limit: ";

}  // namespace ranpool::rig::sizing
