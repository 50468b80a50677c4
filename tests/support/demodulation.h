#pragma once

#include <vector>

#include "phy/demodulator.h"
#include "phy/placement.h"
#include "phy/tables.h"

namespace ranpool {

/// The uplink without the decoder, for timing.
class Demodulation {
 public:
  void operator()(const phy::Reception& reception, int streams) {
    const nr::TransportFormat& format = phy::format(reception.allocation);
    const phy::CompressedGrid grid{phy::placement(reception.allocation), format.qm, reception.width,
                                   reception.data, streams};
    const nr::Equaliser& equaliser = demodulator_.estimate(grid, memory_.data());
    for (int code_block = 0; code_block < format.code_blocks; ++code_block) {
      const int count = format.symbols_of(code_block);
      demodulator_.demap(grid, equaliser, format.first_symbol(code_block), count, planes_.data(),
                         nr::round_up(count, 64) + nr::kPadding);
    }
  }

 private:
  phy::Demodulator demodulator_{nr::kMaxAntennas};
  nr::AlignedVector<std::int8_t> planes_ =
      nr::AlignedVector<std::int8_t>(8 * (nr::kMaxDataElements + 2 * nr::kPadding));
  nr::AlignedVector<std::uint8_t> memory_ =
      nr::AlignedVector<std::uint8_t>(nr::Equaliser::bytes(phy::kMaxPrbs, nr::kMaxAntennas));
};

}  // namespace ranpool
