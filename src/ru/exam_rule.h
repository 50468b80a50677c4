#pragma once

#include <algorithm>
#include <optional>

#include "protocol/settings.h"

/// How both kinds of exam compare a server with the others. See journal/sick-servers.md.
namespace ranpool::ru {

inline constexpr std::size_t kSeats = 4;
/// A server fails with this many lapses more than a multiple of the others'.
inline constexpr int kMargin = 12;
inline constexpr int kMultiple = 3;
inline constexpr int kRoundsToPass = 56;

constexpr bool is_far_worse(int lapses, int usual) { return lapses >= kMargin + kMultiple * usual; }
constexpr bool is_as_good(int lapses, int usual) { return lapses <= 1 + 2 * usual; }

/// The least time between rounds of pings of this size. Admission does not count them, so they must take
/// little of a thin link.
inline Nanos affordable_round(const protocol::Settings& settings, std::size_t ping_bytes) {
  constexpr double kMostOfLink = 0.02;
  const double gbps = kMostOfLink * std::min(settings.link_gbps, settings.site_gbps);
  return static_cast<Nanos>(static_cast<double>(8 * kSeats * ping_bytes) / gbps);
}

/// The median of the lapses of the other seats that `count`, if there are any.
template <typename Seats, typename Seat, typename Counts>
std::optional<int> median_lapses(const Seats& seats, const Seat& judged, Counts counts) {
  // Of up to three, the upper median is the second lowest.
  static_assert(kSeats <= 4);
  std::optional<int> lowest;
  std::optional<int> second;
  for (const Seat& other : seats) {
    if (&other == &judged || !counts(other)) continue;
    if (lowest) second = std::max(*lowest, std::min(other.lapses, second.value_or(other.lapses)));
    lowest = std::min(other.lapses, lowest.value_or(other.lapses));
  }
  return second ? second : lowest;
}

}  // namespace ranpool::ru
