#include "nr/coding/llr_scale.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "nr/coding/decoder.h"

namespace ranpool::nr {
namespace {

/// In bits: what a soft bit of this magnitude tells, if it is true to its odds.
double information(double nats) {
  const double odds = std::exp(-nats);
  return 1 - (std::log1p(odds) + nats * odds / (1 + odds)) / std::numbers::ln2;
}

}  // namespace

double useful_llr_scale(const TransportFormat& format, std::span<const std::int8_t> soft_bits) {
  std::array<double, 129> counts{};
  for (const std::int8_t soft_bit : soft_bits) ++counts[std::abs(soft_bit)];
  const double informative = static_cast<double>(soft_bits.size()) - counts[0];
  const double rate = format.code_blocks * format.code.message_bits / std::max(1.0, informative);
  // These codes need a little more than their rate. The floor keeps weak soft bits clear of rounding.
  const double wanted = std::clamp(rate + std::min(0.09, 0.4 * (1 - rate)), 0.2, 0.975) * informative;

  double low = 0.01;
  double high = 1000;
  while (high > 1.01 * low) {
    const double scale = std::sqrt(low * high);
    double held = 0;
    for (std::size_t size = 1; size < counts.size(); ++size) held += counts[size] * information(size / scale);
    (held > wanted ? low : high) = scale;
  }
  return low;
}

void rescale(std::span<std::int8_t> soft_bits, double scale) {
  const double gain = kLlrScale / scale;
  for (std::int8_t& soft_bit : soft_bits) {
    soft_bit = static_cast<std::int8_t>(std::lround(std::clamp(soft_bit * gain, -127.0, 127.0)));
  }
}

}  // namespace ranpool::nr
