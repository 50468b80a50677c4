#pragma once

#include "rig/scenario/scenario.h"

/// A sheet's carriers through the hours of a day. Sites peak at different hours, so a pool needs less than
/// the sum of their peaks.
namespace ranpool::rig::sizing {

inline constexpr int kHours = 24;

/// One carrier's utilisation, by hour and then by Direction.
using Hours = std::array<std::array<double, 2>, kHours>;

struct HourlyLoads {
  std::vector<std::optional<Hours>> carriers;  ///< by CarrierId; nothing where the file has no rows
  std::string reading;                         ///< in words
};

/// A CSV file with a row for each site or cell of the scenario's sheet, and hour. Throws InputError.
HourlyLoads read_hourly_loads(const Scenario& scenario, const std::string& bytes, const std::string& name);

struct Day {
  /// Means of the whole network.
  struct Demand {
    double cores = 0;                 ///< that its PDUs take, by the cost tables
    std::array<double, 2> gbps = {};  ///< by Direction
  };

  std::array<Demand, kHours> hours;
  int worst_hour = 0;
  double cores_of_own_peaks = 0;  ///< if every site had its own worst hour at once
  /// What the search begins with: the worst hour, with each direction raised to the link's own worst.
  Scenario pooled;
  /// What the pool must hold too. A lower mean can need more: of one site's two servers, or in one TDD slot.
  /// So an hour is left out only if `pooled` or one of these has at least its load on every carrier.
  std::vector<Scenario> others;
  /// What the boxes are sized for: each site in its own worst hour.
  Scenario own_peaks;
  std::string assumed;
};

/// A carrier with no `measured` hours falls from its `busy_hour` along a cosine, to `quiet_share` of its load
/// twelve hours later. One with neither is busy all day. Nothing if all are.
std::optional<Day> day_of(const Scenario& scenario, const HourlyLoads& measured, double quiet_share);

/// For `pool.uppers: auto`: gives the whole day the upper nodes of the hour that needs the most.
void count_uppers(Day& day);

}  // namespace ranpool::rig::sizing
