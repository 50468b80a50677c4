#pragma once

#include <algorithm>
#include <span>

#include "nr/modulation/pusch_receiver.h"

namespace ranpool {

/// A view of samples that are not compressed.
class PlainSamples final : public nr::PuschSamples {
 public:
  PlainSamples(std::span<const nr::Iq> samples, int antennas) : samples_(samples), antennas_(antennas) {}

  int antennas() const override { return antennas_; }
  float quantisation() const override { return 0; }
  void read(int first, int prbs, int gain_shift, nr::Iq* out, std::size_t stride) const override {
    const std::size_t each = samples_.size() / antennas_;
    for (int antenna = 0; antenna < antennas_; ++antenna) {
      std::ranges::transform(
          samples_.subspan(antenna * each + first * nr::kSubcarriersPerPrb, prbs * nr::kSubcarriersPerPrb),
          out + antenna * stride, [=](nr::Iq sample) {
            return nr::Iq{static_cast<std::int16_t>(sample.i << gain_shift),
                          static_cast<std::int16_t>(sample.q << gain_shift)};
          });
    }
  }
  void prefetch(int /*first*/, int /*prbs*/) const override {}

 private:
  std::span<const nr::Iq> samples_;
  int antennas_;
};

}  // namespace ranpool
