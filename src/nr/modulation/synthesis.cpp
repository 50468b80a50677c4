#include "nr/modulation/synthesis.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/synthesis.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// The means or the drifts of neighbouring antennas, in one CDM group.
struct Rows {
  int group;
  /// The first one's real part in a Reading.
  int lane;
  float* out;
  /// From real to imaginary parts, from the group's first layer to its second, and from antenna to antenna.
  std::size_t stride;
  std::size_t layer_stride;
  std::size_t antenna_stride;
  /// A plane to multiply by, or none.
  const float* turns;
};

/// Two combs show the sum and the difference of two layers. A window's last vector runs into the next window.
template <int Combs, int Antennas>
HWY_FLATTEN void add_up_modes(const Windows& windows, const Rows& given) {
  const Rows rows = given;
  const int used = windows.used;
  const std::size_t mode_stride = windows.modes->stride;
  const std::size_t comb_step = windows.of(1, 0) - windows.of(0, 0);
  const float* first_values = windows.modes->at_subcarriers.data() + windows.modes->lead - rows.group;
  const int subcarriers = windows.prbs * kSubcarriersPerPrb;
  const Reading* coefficients = windows.of(2 * rows.group, 0);
  int start = windows.first_prb * kSubcarriersPerPrb;
  for (int left = windows.count; left > 0; --left, start += subcarriers, coefficients += used) {
    for (int at = 0; at < subcarriers; at += kFloatLanes) {
      ComplexVector sums[Combs][Antennas];
      const float* values = first_values + at;
      const auto add_mode = [&]<bool IsFirst>(const Reading* mode) HWY_ATTR {
        HWY_UNROLL(2)
        for (int comb = 0; comb < Combs; ++comb) {
          const FloatVector value = hn::LoadU(Floats(), values - 2 * comb);
          HWY_UNROLL(4)
          for (int antenna = 0; antenna < Antennas; ++antenna) {
            const float* own = &mode[comb * comb_step].lanes[rows.lane + 4 * antenna];
            const ComplexVector coefficient = {all(own[0]), all(own[1])};
            ComplexVector& sum = sums[comb][antenna];
            sum = IsFirst ? coefficient * value : add_product(sum, coefficient, value);
          }
        }
        values += mode_stride;
      };
      add_mode.template operator()<true>(coefficients);
      for (const Reading* mode = coefficients + 1; mode < coefficients + used; ++mode)
        add_mode.template operator()<false>(mode);
      if (rows.turns != nullptr) {
        const ComplexVector turn = load(rows.turns + start + at, rows.stride);
        HWY_UNROLL(8)
        for (int row = 0; row < Combs * Antennas; ++row)
          sums[row / Antennas][row % Antennas] = sums[row / Antennas][row % Antennas] * turn;
      }
      float* out = rows.out + start + at;
      HWY_UNROLL(4)
      for (int antenna = 0; antenna < Antennas; ++antenna, out += rows.antenna_stride) {
        if constexpr (Combs == 1) {
          store(sums[0][antenna], out, rows.stride);
        } else {
          store(sums[0][antenna] + sums[1][antenna], out, rows.stride);
          store(sums[0][antenna] - sums[1][antenna], out + rows.layer_stride, rows.stride);
        }
      }
    }
  }
}

}  // namespace

void write_planes(const Fit& fit, const Track& track, float* spare) {
  // As many antennas at a time as the registers hold.
  constexpr int kMostWithTwo = kFloatLanes == 16 ? 4 : 2;
  static constexpr std::array kKernels = {add_up_modes<1, 1>, add_up_modes<1, 2>, add_up_modes<1, 4>,
                                          add_up_modes<2, 2>, add_up_modes<2, kMostWithTwo>};
  const int together = track.paths == 1 ? track.antennas : std::min(track.antennas, kMostWithTwo);
  const auto add_up = kKernels[(track.paths == 1 ? 0 : 2) + together / 2];
  const std::size_t stride = Track::plane_floats(track.subcarriers);
  Rows rows{.stride = stride,
            .layer_stride = static_cast<std::size_t>(track.channel(0, 1) - track.channel(0)),
            .antenna_stride = static_cast<std::size_t>(track.channel(1) - track.channel(0)),
            .turns = track.ramp != 0 ? spare : nullptr};
  for (; 2 * rows.group < track.paths; ++rows.group) {
    if (track.ramp != 0) {
      // Along the ramp, the odd subcarriers lie half a reading further.
      Ramp turns(track.ramp / 2);
      const ComplexVector start = all(rows.group == 0 ? Complex(1) : turn_of(-track.ramp / 2));
      for (int at = 0; at < track.subcarriers + kFloatLanes; at += kFloatLanes)
        store(turns.next() * start, spare + at, stride);
    }
    for (int antenna = 0; antenna < track.antennas; antenna += together) {
      for (int offset = 0; offset < (track.drifts ? 4 : 2); offset += 2) {
        rows.lane = 4 * antenna + offset;
        rows.out = track.channel(antenna, 2 * rows.group) + offset * stride;
        for (const Windows& windows : fit.lengths()) add_up(windows, rows);
      }
    }
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(write_planes);

void write_channel(const Fit& fit, const Track& track, float* spare) {
  HWY_DYNAMIC_DISPATCH(write_planes)(fit, track, spare);
}

}  // namespace ranpool::nr
#endif
