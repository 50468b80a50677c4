#pragma once

#include <cstdint>

#include "nr/modulation/pusch_receiver.h"

namespace ranpool::phy {

/// A view of one allocation in block floating point: each antenna's 14 symbols in turn, followed by
/// kReadPadding.
class CompressedGrid final : public nr::PuschSamples {
 public:
  CompressedGrid(const std::uint8_t* bytes, int width, int prbs, int antennas)
      : bytes_(bytes), width_(width), antenna_prbs_(prbs * nr::kGridSymbols), antennas_(antennas) {}

  int antennas() const override { return antennas_; }
  float quantisation() const override;
  void read(int first, int prbs, int gain_shift, nr::Iq* out, std::size_t stride) const override;
  void prefetch(int first, int prbs) const override;

 private:
  const std::uint8_t* bytes_at(int antenna, int first) const;

  const std::uint8_t* bytes_;
  int width_;
  int antenna_prbs_;
  int antennas_;
};

}  // namespace ranpool::phy
