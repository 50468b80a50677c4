#pragma once

#include <cstdint>

#include "nr/modulation/pusch_receiver.h"
#include "phy/phy.h"

namespace ranpool::phy {

/// A view of one allocation in block floating point: each antenna's allocated symbols in turn, followed by
/// kReadPadding.
class CompressedGrid final : public nr::PuschSamples {
 public:
  CompressedGrid(const std::uint8_t* bytes, int width, const nr::PuschPdu& pdu, int antennas)
      : bytes_(bytes),
        width_(width),
        first_(pdu.rb_size * pdu.start_symbol_index),
        antenna_prbs_(pdu.rb_size * pdu.nr_of_symbols),
        antennas_(antennas) {}
  explicit CompressedGrid(const Reception& reception)
      : CompressedGrid(reception.data, reception.width, reception.pusch.pdu, reception.pusch.streams) {}

  int antennas() const override { return antennas_; }
  float quantisation() const override;
  void read(int first, int prbs, int gain_shift, nr::Iq* out, std::size_t stride) const override;
  Location location_of(int position) const override;
  void prefetch(int first, int prbs) const override;

 private:
  const std::uint8_t* bytes_at(int antenna, int first) const;

  const std::uint8_t* bytes_;
  int width_;
  /// The position of the first that is held.
  int first_;
  int antenna_prbs_;
  int antennas_;
};

}  // namespace ranpool::phy
