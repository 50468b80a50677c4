#pragma once

#include <cmath>
#include <random>
#include <vector>

#include "base/random.h"
#include "phy/phy.h"
#include "rig/air/link_model.h"

namespace ranpool {

struct MixBlock {
  int prbs = 0;
  int mcs = 0;
  double mean_snr_db = 0;
};

enum class Sizes : std::uint8_t { kAll, kSmall, kLarge, kCellEdge };

/// The default scenario's blocks: a fifth of PRBs in blocks of 1 to 4, and the rest log-uniform from 16 to
/// the whole carrier. Mean SNRs are uniform from 5 to 28 dB, and the MCS is the one nearest to 10% errors.
/// kCellEdge has all sizes, at -7 to 3 dB, where even MCS 0 often needs retransmissions.
inline std::vector<MixBlock> traffic_mix(Sizes sizes, int total_prbs, const rig::LinkModel& link = {{}, {}}) {
  Random random(7);
  std::vector<MixBlock> blocks;
  std::array<int, 2> prbs_by_size{};
  while (prbs_by_size[0] + prbs_by_size[1] < total_prbs) {
    const bool large = sizes == Sizes::kAll || sizes == Sizes::kCellEdge
                           ? prbs_by_size[1] < 4 * prbs_by_size[0]
                           : sizes == Sizes::kLarge;
    MixBlock block{
        .prbs = static_cast<int>(large ? 16 * std::pow(273 / 16.0, random.uniform()) : 1 + random() % 4),
        .mean_snr_db = sizes == Sizes::kCellEdge ? -7 + 10 * random.uniform() : 5 + 23 * random.uniform()};
    const auto miss = [&](int mcs) {
      return std::abs(link.block_error_rate(mcs, block.prbs, block.mean_snr_db, 1) - 0.1);
    };
    for (int mcs = 1; mcs <= phy::kMaxMcs; ++mcs) {
      const bool hopeless = miss(mcs) > 0.5;
      if (!hopeless && miss(mcs) <= miss(block.mcs)) block.mcs = mcs;
    }
    prbs_by_size[large ? 1 : 0] += block.prbs;
    blocks.push_back(block);
  }
  return blocks;
}

}  // namespace ranpool
