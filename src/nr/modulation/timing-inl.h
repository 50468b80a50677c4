// A timing offset, which is a phase ramp across the band. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_TIMING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_TIMING_INL_H
#undef RANPOOL_NR_MODULATION_TIMING_INL_H
#else
#define RANPOOL_NR_MODULATION_TIMING_INL_H
#endif

#include <algorithm>
#include <cmath>
#include <numbers>

#include "nr/modulation/complex-inl.h"
#include "nr/modulation/pilots.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// The sum of each whitened reading times the conjugate of the one `lag` below it.
HWY_INLINE Complex autocorrelation(std::span<const PilotReadings> groups, const float* whitening, int lag) {
  const int count = groups[0].count - lag;
  ComplexVector sum = all(Complex());
  for (const PilotReadings& readings : groups) {
    std::array<ComplexVector, 2> own = {all(Complex()), all(Complex())};
    for (int at = 0; at < count; at += kFloatLanes) {
      const auto inside = hn::FirstN(Floats(), std::min(count - at, kFloatLanes));
      for (int symbol = 0; symbol < 2; ++symbol) {
        const float* first = readings.symbol(symbol) + at;
        const ComplexVector above = load(first + lag, PilotReadings::kStride);
        own[symbol] = add_correlation(
            own[symbol], {hn::IfThenElseZero(inside, above.re), hn::IfThenElseZero(inside, above.im)},
            load(first, PilotReadings::kStride));
      }
    }
    sum = add_product(sum, own[0] + own[1], all(*whitening * *whitening));
    ++whitening;
  }
  return total(sum);
}

/// Radians from one reading to the next, or 0 if noise could explain them. Neighbours give a rough answer
/// that is never ambiguous, and longer lags refine it. `snr` is a reading's. Only readings of the same
/// comb are compared.
HWY_INLINE float find_ramp(std::span<const PilotReadings> groups, int combs, const float* whitening,
                           float snr) {
  constexpr float kTurn = 2 * std::numbers::pi_v<float>;
  // Before the pilots are read: about 1.3 us, since the MAC's timing advance keeps devices near 0.
  const float prior_variance = 0.25F * combs * combs;
  const int count = groups[0].count >> (combs - 1);
  const int longest = combs == 1 ? 9 : 5;
  const float rows = 2.0F * combs * (groups.size() - std::count(whitening, whitening + groups.size(), 0.0F));
  float ramp = 0;
  float variance = 0;
  for (int lag = 1, last = 0; lag > last; last = lag, lag = std::min({3 * lag, count / 2, longest})) {
    const Complex sum = autocorrelation(groups, whitening, lag * combs);
    const float own = rows * (0.5F * (count - lag) + snr * lag) / (power(sum) * lag * lag + 1e-6F);
    if (lag == 1) {
      ramp = std::arg(sum) * prior_variance / (prior_variance + own);
    } else if (own < variance) {
      const float miss = std::arg(sum) - lag * ramp;
      ramp += (miss - kTurn * std::floor(miss / kTurn + 0.5F)) / lag;
    } else {
      break;
    }
    variance = own;
  }
  return ramp * ramp > 2.5F * variance ? ramp / combs : 0;
}

/// Multiplies `rows` rows of `count` values by `exp(j step n)`. `row(index)` gives a row's real parts.
template <class Row>
HWY_INLINE void apply_ramp(float step, int rows, int count, std::size_t stride, Row row) {
  Ramp ramp(step);
  for (int at = 0; at < count; at += kFloatLanes) {
    const ComplexVector turn = ramp.next();
    for (int index = 0; index < rows; ++index)
      store(load(row(index) + at, stride) * turn, row(index) + at, stride);
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
