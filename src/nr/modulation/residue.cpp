#include "nr/modulation/residue.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/residue.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/readings-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

struct Totals {
  Reading sum;
  Reading peak;
  Reading most_in_a_prb;
};

/// Of one CDM group. It writes `left` before it reads the same of `above`. The totals are of twice the
/// levels.
template <int Combs>
HWY_NOINLINE HWY_FLATTEN void write_residue(const PilotPattern& pattern, const PilotReadings& readings,
                                            int group, const Track& track, const Fit& fit, int part,
                                            Reading* left, const Reading* above, Totals& totals) {
  constexpr int kSpacing = 2 * Combs;
  // A filter takes in some of the noise too, and most of it where layers share their pilots.
  const float noise_left = std::max(1 - fit.unknown_share, Combs == 1 ? 0.5F : 0.1F);
  const FloatVector scale =
      all(readings.scale * readings.scale * pattern.gain / (pattern.independent() * noise_left));
  const FloatVector whitening = spread_out(track.whitening, part) * all(readings.scale);
  const FloatVector to_reading = hn::IfThenElseZero(whitening > all(0.0F), all(1.0F * Combs) / whitening);
  const FloatVector cosine = to_reading * all(fit.half_turn.real());
  const FloatVector sine = to_reading * all(fit.half_turn.imag()) * each_antenna<1, -1, -1, 1>();
  FloatVector sum = all(0.0F);
  FloatVector peak = sum;
  FloatVector most = sum;
  const Reading* reading = readings.pilots.data();
  for (const Windows& windows : fit.lengths()) {
    const std::size_t stride = windows.modes->stride;
    const int used = windows.used;
    const float* first_values = &windows.modes->at_subcarriers[windows.modes->lead];
    const float* end_values = first_values + windows.prbs * kSubcarriersPerPrb;
    for (int window = 0; window < windows.count; ++window) {
      FloatVector fitted[ChannelModes::kMost][Combs];
      for (int mode = 0; mode < used; ++mode) {
        HWY_UNROLL(2)
        for (int comb = 0; comb < Combs; ++comb) {
          const FloatVector own = get(windows.of(2 * group + comb, window)[mode], part);
          fitted[mode][comb] =
              turned(hn::MulAdd(symbols_swapped(own), each_antenna<-1, -1, 1, 1>(), own), cosine, sine);
        }
      }
      for (const float* prb = first_values; prb < end_values; prb += kSubcarriersPerPrb) {
        FloatVector rest[kPilotsPerPrb];
        HWY_UNROLL(6)
        for (FloatVector& value : rest) value = get(*reading++, part);
        const float* values = prb;
        for (int mode = 0; mode < used; ++mode, values += stride) {
          HWY_UNROLL(6)
          for (int pilot = 0; pilot < kPilotsPerPrb; ++pilot)
            rest[pilot] = hn::NegMulAdd(fitted[mode][pilot % Combs], all(values[pilot / Combs * kSpacing]),
                                        rest[pilot]);
        }
        FloatVector own = all(0.0F);
        HWY_UNROLL(3)
        for (int pilot = 0; pilot < kPilotsPerPrb; pilot += 2) {
          const FloatVector early = lower_halves(rest[pilot], rest[pilot + 1]);
          const FloatVector late = upper_halves(rest[pilot], rest[pilot + 1]);
          const FloatVector power = hn::MulAdd(early, early, late * late) * scale;
          put(power, *left++, part);
          const FloatVector next = get(*above++, part);
          const FloatVector levels = hn::OddEven(next, power) + parts_swapped(hn::OddEven(power, next));
          peak = hn::Max(peak, levels);
          own = pilot == 0 ? levels : own + levels;
        }
        own = antenna_sums(own);
        most = hn::Max(most, own);
        sum += own;
      }
    }
  }
  put(sum, totals.sum, part);
  put(antenna_peaks(peak), totals.peak, part);
  put(most, totals.most_in_a_prb, part);
}

}  // namespace

void residue_of(const PilotPattern& pattern, std::span<const PilotReadings> groups, const Track& track,
                const Fit& fit, PilotResidue& out) {
  out.above =
      pattern.has_empty ? groups[0].empty.data() : (groups.size() == 1 ? out.left : out.second_group).data();
  const auto write = pattern.combs() == 1 ? write_residue<1> : write_residue<2>;
  Totals totals;
  for (int part = 0; part < 4 * track.antennas; part += kFloatLanes) {
    if (groups.size() > 1)
      write(pattern, groups[1], 1, track, fit, part, out.second_group.data(), out.above, totals);
    write(pattern, groups[0], 0, track, fit, part, out.left.data(), out.above, totals);
  }
  for (int antenna = 0; antenna < track.antennas; ++antenna) {
    out.sum[antenna] = totals.sum.lanes[4 * antenna] / 2;
    out.peak[antenna] = totals.peak.lanes[4 * antenna] / 2;
    out.most_in_a_prb[antenna] = totals.most_in_a_prb.lanes[4 * antenna] / 2;
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(residue_of);

void find_residue(const PilotPattern& pattern, std::span<const PilotReadings> groups, const Track& track,
                  const Fit& fit, PilotResidue& out) {
  HWY_DYNAMIC_DISPATCH(residue_of)(pattern, groups, track, fit, out);
}

}  // namespace ranpool::nr
#endif
