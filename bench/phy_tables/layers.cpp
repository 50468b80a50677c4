// Two layers against TS 38.104.

#include <fmt/core.h>

#include "points.h"
#include "support/two_layer_link.h"

namespace ranpool {

int check_two_layers(const Options& options) {
  constexpr double kAsked = 0.7;
  std::array<double, kTwoLayerRows.size()> reached{};
  std::array<double, kTwoLayerRows.size()> least_db{};
  for_each_point(options, kTwoLayerRows.size(), [&](PhyLink& seeded, std::size_t at) {
    TwoLayerLink link(seeded.random()(),
                      options.width == 0 ? phy::VectorPlayer::Options().width : options.width);
    TwoLayerRow row = kTwoLayerRows[at];
    reached[at] = link.throughput(row, options.blocks);
    // A bisection, to a tenth of a decibel.
    row.snr_db -= 3.2;
    for (int halvings = 0; halvings < 6; ++halvings)
      row.snr_db += (link.throughput(row, options.blocks / 4) < kAsked ? 3.2 : -3.2) / (1 << halvings);
    least_db[at] = row.snr_db;
  });
  fmt::print("channel,antennas,snr_db,throughput,db_for_70_percent\n");
  for (std::size_t at = 0; at < kTwoLayerRows.size(); ++at) {
    const TwoLayerRow& row = kTwoLayerRows[at];
    fmt::print("{},{},{},{:.3f},{:.1f}\n", row.reference_channel, row.antennas, row.snr_db, reached[at],
               least_db[at]);
  }
  return std::ranges::min(reached) >= kAsked ? 0 : 1;
}

}  // namespace ranpool
