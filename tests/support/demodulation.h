#pragma once

#include <vector>

#include "phy/compressed_grid.h"

namespace ranpool {

/// The uplink without the decoder, for timing.
class Demodulation {
 public:
  void operator()(const phy::Reception& reception) {
    const nr::TransportFormat format = nr::make_format(reception.pusch.pdu);
    const phy::CompressedGrid grid(reception);
    const nr::Equaliser& equaliser = receiver_.estimate(reception.pusch.pdu, grid, memory_.data());
    const nr::PuschReception own{&equaliser, &format, &grid};
    for (int code_block = 0; code_block < format.code_blocks; ++code_block)
      receiver_.decode({&own, 1}, code_block, no_decoder_, {}, block_);
  }

 private:
  struct : nr::CodeBlockDecoder {
    nr::DecodeResult decode(const nr::TransportFormat& /*format*/, int /*code_block*/,
                            std::span<const nr::SoftBits> /*transmissions*/,
                            const nr::DecodeOptions& /*options*/, MutableBytes /*block*/) override {
      return {.passed = true};
    }
  } no_decoder_;
  /// As with most blocks, the receiver need not check its alignment.
  std::vector<std::uint8_t> block_ = std::vector<std::uint8_t>(nr::kMaxTransportBlockBits / 8, 0xFF);
  nr::PuschReceiver receiver_{{.transmissions = 1}};
  nr::AlignedVector<std::uint8_t> memory_ = nr::AlignedVector<std::uint8_t>(
      nr::Equaliser::bytes(nr::kMaxGridPrbs, nr::kMaxAntennas, nr::kMaxLayers, nr::kMaxElements));
};

}  // namespace ranpool
