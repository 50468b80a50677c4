// What each shape of PUSCH costs in SNR, on a still channel with an echo, a delay and an offset.

#include <fmt/core.h>

#include "points.h"
#include "support/any_shape_link.h"

namespace ranpool {
namespace {

struct Shape {
  std::string_view name;
  int layers = 1;
  nr::SymbolMask pilots = 1U << 2 | 1U << 11;
  int cdm_groups = 2;
  bool transform_precoding = false;
};

constexpr std::array<Shape, 10> kShapes = {{
    {"the pool's"},
    {.name = "one DM-RS", .pilots = 1U << 2},
    {.name = "three DM-RS", .pilots = 1U << 2 | 1U << 7 | 1U << 11},
    {.name = "data beside pilots", .cdm_groups = 1},
    {.name = "one DM-RS and data beside", .pilots = 1U << 2, .cdm_groups = 1},
    {.name = "DFT-s-OFDM", .transform_precoding = true},
    {.name = "two layers", .layers = 2},
    {.name = "two layers and data beside", .layers = 2, .cdm_groups = 1},
    {.name = "four layers", .layers = 4},
    {.name = "four layers and one DM-RS", .layers = 4, .pilots = 1U << 2},
}};
constexpr std::array kPrbs = {1, 4, 25};
constexpr std::array kMcss = {4, 13, 24};

/// For 10% errors, with as many antennas as layers, by a staircase as in `snr_for`.
double snr_for_shape(const Options& options, const Shape& shape, int prbs, int mcs, Random& random) {
  constexpr int kSettling = 200;
  const nr::PuschPdu pdu = pusch_of(prbs, nr::kMcsTable[mcs], [&](nr::PuschPdu& own) {
    own.nr_of_layers = shape.layers;
    own.dmrs_symb_pos = shape.pilots;
    own.num_dmrs_cdm_grps_no_data = shape.cdm_groups;
    own.transform_precoding = shape.transform_precoding;
  });
  // 500 ns, and 200 Hz where two pilot symbols can show it.
  EchoChannel channel{shape.layers, phy::waterfall(mcs, prbs).half_db + 2, 0.015,
                      std::has_single_bit(shape.pilots) ? 0 : 0.007};
  phy::VectorPlayer player({});
  const int trials = trials_for(options, prbs);
  double sum = 0;
  for (int trial = -kSettling; trial < trials; ++trial) {
    const std::vector<std::uint8_t> block = random_bytes(pdu.tb_size, random);
    const bool failed = player.receive({channel.carry(pdu, block, random)})[0] != block;
    channel.snr_db = std::min(channel.snr_db + ((failed ? 1 : 0) - 0.1) * (trial < 0 ? 0.5 : 0.15), kCleanDb);
    if (trial >= 0) sum += channel.snr_db;
  }
  return sum / trials;
}

}  // namespace

int compare_shapes(const Options& options) {
  constexpr std::size_t kColumns = kPrbs.size() * kMcss.size();
  std::vector<double> snrs(kShapes.size() * kColumns);
  for_each_point(options, snrs.size(), [&](PhyLink& seeded, std::size_t at) {
    snrs[at] = snr_for_shape(options, kShapes[at / kColumns], kPrbs[at % kColumns / kMcss.size()],
                             kMcss[at % kMcss.size()], seeded.random());
  });
  fmt::print("shape");
  for (const int prbs : kPrbs) {
    for (const int mcs : kMcss) fmt::print(",prbs_{}_mcs_{}", prbs, mcs);
  }
  // The first row is in decibels, and the others are over it.
  for (std::size_t at = 0; at < snrs.size(); ++at) {
    if (at % kColumns == 0) fmt::print("\n{}", kShapes[at / kColumns].name);
    fmt::print(",{:+.1f}", snrs[at] - (at < kColumns ? 0 : snrs[at % kColumns]));
  }
  fmt::print("\n");
  return 0;
}

}  // namespace ranpool
