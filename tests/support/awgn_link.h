#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <random>
#include <vector>

#include "base/random.h"
#include "nr/coding/decoder.h"
#include "nr/coding/encoder.h"

namespace ranpool {

inline std::vector<std::uint8_t> random_bytes(std::size_t count, Random& random) {
  std::vector<std::uint8_t> bytes(count);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
  return bytes;
}

/// One transmission of a block in Gray-mapped QAM through white noise, and an ideal max-log demapper.
class AwgnTransmission {
 public:
  AwgnTransmission(const nr::TransportFormat& format, int rv, Bytes block, double snr_db, Random& random,
                   float llr_scale = nr::kLlrScale)
      : format_(format), rv_(rv), planes_(format.coded_bits() + 64) {
    const std::size_t stride = nr::plane_words(format.symbols);
    std::vector<std::uint64_t> words(format.qm * stride);
    nr::encode(format, rv, block, {words.data(), stride});

    const int axis_bits = format.qm / 2;
    const int points = 1 << axis_bits;
    std::array<float, 32> levels{};
    for (int label = 0; label < points; ++label) levels[label] = level(label, axis_bits);
    const auto noise_power = static_cast<float>(2.0 * (points * points - 1) / 3 * std::pow(10, -snr_db / 10));
    std::normal_distribution<float> noise(0, std::sqrt(noise_power / 2));

    for (int i = 0; i < 2 * format.symbols; ++i) {
      const int symbol = i / 2;
      int label = 0;
      for (int k = 0; k < axis_bits; ++k)
        label |= (words[(2 * k + i % 2) * stride + symbol / 64] >> (symbol % 64) & 1) << k;
      const float heard = levels[label] + noise(random);
      for (int k = 0; k < axis_bits; ++k) {
        std::array<float, 2> nearest = {1e9F, 1e9F};
        for (int other = 0; other < points; ++other) {
          float& best = nearest[other >> k & 1];
          best = std::min(best, (heard - levels[other]) * (heard - levels[other]));
        }
        const float soft = std::clamp(llr_scale * (nearest[1] - nearest[0]) / noise_power, -127.0F, 127.0F);
        planes_[(2 * k + i % 2) * format.symbols + symbol] = static_cast<std::int8_t>(std::lrint(soft));
      }
    }
  }

  nr::SoftBits soft_bits(int code_block) const {
    return {&planes_[format_.first_symbol(code_block)], static_cast<std::size_t>(format_.symbols), rv_};
  }

 private:
  /// TS 38.211 5.1, one axis, with the first bit lowest.
  static float level(int label, int bits) {
    float value = 0;
    for (int k = bits - 1; k >= 0; --k)
      value = ((label >> k & 1) != 0 ? -1 : 1) * ((1 << (bits - 1 - k)) - value);
    return value;
  }

  nr::TransportFormat format_;
  int rv_;
  std::vector<std::int8_t> planes_;
};

}  // namespace ranpool
