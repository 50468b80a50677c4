// Two layers against TS 38.104.

#include <fmt/core.h>

#include "points.h"
#include "support/fading_points.h"

namespace ranpool {

int check_two_layers(const Options& options) {
  constexpr double kAsked = 0.7;
  std::array<double, kTwoLayerRows.size()> reached{};
  std::array<double, kTwoLayerRows.size()> least_db{};
  const auto config_of = [](std::size_t at) {
    return rig::AirConfig{.phy = {.antennas = kTwoLayerRows[at].antennas},
                          .propagation = kTwoLayerRows[at].propagation};
  };
  for_each_point(options, kTwoLayerRows.size(), config_of, [&](PhyLink& link, std::size_t at) {
    link.layers = 2;
    ConformanceRow row = kTwoLayerRows[at];
    reached[at] = throughput(link, row, options.blocks, options.width);
    // A bisection, to a tenth of a decibel.
    row.snr_db -= 3.2;
    for (int halvings = 0; halvings < 6; ++halvings)
      row.snr_db +=
          (throughput(link, row, options.blocks / 4, options.width) < kAsked ? 3.2 : -3.2) / (1 << halvings);
    least_db[at] = row.snr_db;
  });
  fmt::print("mcs,antennas,snr_db,throughput,db_for_70_percent\n");
  for (std::size_t at = 0; at < kTwoLayerRows.size(); ++at) {
    const ConformanceRow& row = kTwoLayerRows[at];
    fmt::print("{},{},{},{:.3f},{:.1f}\n", row.mcs, row.antennas, row.snr_db, reached[at], least_db[at]);
  }
  return std::ranges::min(reached) >= kAsked ? 0 : 1;
}

}  // namespace ranpool
