#include "nr/modulation/spurs.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/spurs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// A tone is strong in every symbol, and data and noise seldom are in three.
bool has_steady_peak(const Iq* grid, int subcarriers) {
  FloatVector peak = all(0.0F);
  FloatVector sum = peak;
  for (int at = 0; at < subcarriers; at += kFloatLanes) {
    const auto inside = hn::FirstN(Floats(), std::min(subcarriers - at, kFloatLanes));
    const auto power_in = [&](int symbol) HWY_ATTR {
      return add_power(all(0.0F), widen(load_pairs(grid + symbol * subcarriers + at)));
    };
    const FloatVector steady =
        hn::IfThenElseZero(inside, hn::Min(power_in(0), hn::Min(power_in(6), power_in(13))));
    peak = hn::Max(peak, steady);
    sum += steady;
  }
  const float most = hn::GetLane(hn::MaxOfLanes(Floats(), peak));
  // Between two subcarriers, a tone leaves 40% of its power on each.
  const float rest = total(sum) - 2.5F * most;
  return most * static_cast<float>(subcarriers) > 16 * rest;
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(has_steady_peak);

bool may_have_spur(const Iq* grid, int prbs) {
  return HWY_DYNAMIC_DISPATCH(has_steady_peak)(grid, prbs * kSubcarriersPerPrb);
}

bool take_out_spur(const Iq* grid, int prbs, int prb, PrbGrid& out) {
  // Over the PRB's median. A weaker spur costs compression about a bit, and the receiver deals with it.
  constexpr float kLeastSpur = 8;
  constexpr float kLeftAtPilots = 6;
  const auto row = [&](int symbol) { return grid + (symbol * prbs + prb) * kSubcarriersPerPrb; };
  std::array<float, kSubcarriersPerPrb> energy{};
  for (const int symbol : kDataSymbols) {
    for (int at = 0; at < kSubcarriersPerPrb; ++at)
      energy[at] += power(Complex(row(symbol)[at].i, row(symbol)[at].q));
  }
  const auto [least, most] = std::ranges::minmax(energy);
  if (most <= kLeastSpur * least) return false;
  auto sorted = energy;
  const auto median = sorted.begin() + kSubcarriersPerPrb / 2;
  std::ranges::nth_element(sorted, median);
  if (most <= kLeastSpur * *median) return false;

  for (int symbol = 0; symbol < kGridSymbols; ++symbol) {
    const bool has_pilots = symbol == kPilotSymbols[0] || symbol == kPilotSymbols[1];
    for (int at = 0; at < kSubcarriersPerPrb; ++at) {
      Iq& sample = out[symbol * kSubcarriersPerPrb + at] = row(symbol)[at];
      if (energy[at] <= kLeastSpur * *median) continue;
      const float gain = has_pilots ? std::sqrt(kLeftAtPilots * *median / energy[at]) : 0;
      sample = {static_cast<std::int16_t>(gain * sample.i), static_cast<std::int16_t>(gain * sample.q)};
    }
  }
  return true;
}

}  // namespace ranpool::nr
#endif
