#include "nr/modulation/low_papr.h"

#include <numbers>

#include "nr/coding/arithmetic.h"
#include "nr/modulation/low_papr_phases.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/low_papr.cpp"
#include <hwy/foreach_target.h>
// After foreach_target.h.
#include <hwy/contrib/math/math-inl.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// In place, from phases in units of `radians`.
void make_phasors(float radians, int count, float* values, std::size_t stride) {
  for (int at = 0; at < count; at += kFloatLanes) {
    const FloatVector phase = hn::LoadU(Floats(), values + at) * all(radians);
    store({hn::Cos(Floats(), phase), hn::Sin(Floats(), phase)}, values + at, stride);
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(make_phasors);

namespace {

int prime_below(int limit) {
  for (int candidate = limit - 1;; --candidate) {
    int divisor = 2;
    while (divisor * divisor <= candidate && candidate % divisor != 0) ++divisor;
    if (divisor * divisor > candidate) return candidate;
  }
}

}  // namespace

void low_papr_sequence(int group, int length, float* out, std::size_t stride) {
  constexpr float kTurn = 2 * std::numbers::pi_v<float>;
  const int padded = round_up(length, kMaxFloatLanes);
  float radians = kTurn / 8;
  if (length < 30) {
    const std::string_view digits = kLowPaprPhases[length / 6 - 1][group];
    for (int at = 0; at < padded; ++at) out[at] = at < length ? digits[at] - '0' : 0;
  } else {
    // Zadoff and Chu's, whose phase is root m (m + 1) / 2 in whole parts of a turn. Length 30 starts at m
    // = 1.
    const int prime = length == 30 ? 31 : prime_below(length);
    const int root = (2 * prime * (group + 1) + 31) / 62;
    const auto wrapped = [prime](int value) { return value < prime ? value : value - prime; };
    int step = length == 30 ? root : 0;
    for (int at = 0, phase = step; at < padded; ++at) {
      out[at] = static_cast<float>(phase);
      step = wrapped(step + root);
      phase = wrapped(phase + step);
    }
    radians = -kTurn / static_cast<float>(prime);
  }
  HWY_DYNAMIC_DISPATCH(make_phasors)(radians, length, out, stride);
}

}  // namespace ranpool::nr
#endif
