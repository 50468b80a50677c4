#pragma once

#include <cmath>
#include <random>
#include <vector>

#include "phy/link_curve.h"
#include "support/awgn_link.h"

namespace ranpool::bench {

/// A first transmission as the default scenario would send it.
struct TrafficBlock {
  int prbs;
  nr::TransportFormat format;
  std::vector<std::uint8_t> sent;
  AwgnTransmission transmission;
};

/// Small blocks have 1 to 4 PRBs, and large ones 16 to 273, log-uniform. The MCS is uniform over those that
/// users between 5 and 28 dB get. The SNR varies by 1 dB about a mean at which about a tenth fail.
inline std::vector<TrafficBlock> make_traffic(bool small, int count, Random& random) {
  std::vector<TrafficBlock> blocks;
  std::normal_distribution<double> fading;
  for (int i = 0; i < count; ++i) {
    const int prbs = small ? 1 + static_cast<int>(random() % 4)
                           : static_cast<int>(16 * std::pow(273.0 / 16, random.uniform()));
    const int mcs = 4 + static_cast<int>(random() % 24);
    const nr::TransportFormat format = nr::make_format(nr::kMcsTable[mcs], prbs);
    // The curve is of a receiver that has to estimate the channel, which costs more with few PRBs.
    const double snr_db = phy::waterfall(mcs, prbs).half_db + (small ? 1.0 : 1.1) + fading(random);
    std::vector<std::uint8_t> sent = random_bytes(format.bytes, random);
    AwgnTransmission transmission(format, 0, sent, snr_db, random);
    blocks.push_back({prbs, format, std::move(sent), std::move(transmission)});
  }
  return blocks;
}

}  // namespace ranpool::bench
