// Maximum-ratio combining along one symbol. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_COMBINING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_COMBINING_INL_H
#undef RANPOOL_NR_MODULATION_COMBINING_INL_H
#else
#define RANPOOL_NR_MODULATION_COMBINING_INL_H
#endif

#include "nr/modulation/complex-inl.h"
#include "nr/modulation/tracker.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

template <int Antennas, bool Drifts, class Use>
HWY_INLINE void combine_of(const Track& track, int symbol, int from, int count, const Iq* samples,
                           std::size_t stride, Use use) {
  const FloatVector time = all(pilot_time(symbol));
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const float* planes = track.planes + from;
  const std::array<float, kMaxAntennas> whitening = track.whitening;
  for (int at = 0; at < count; at += kFloatLanes) {
    ComplexVector matched = all(Complex());
    FloatVector gain = all(0.0F);
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < Antennas; ++antenna) {
      const float* own = planes + antenna * (Drifts ? 4 : 2) * plane + at;
      ComplexVector channel = load(own, plane);
      if (Drifts) channel = add_product(channel, load(own + 2 * plane, plane), time);
      const ComplexVector sample = widen(load_pairs(samples + antenna * stride + at));
      matched = add_correlation(matched, sample * all(whitening[antenna]), channel);
      gain = add_power(gain, channel);
    }
    use(at, matched, gain);
  }
}

/// Calls `use(index, matched, gain)` for vectors that cover `count` subcarriers from `from` on. `matched` is
/// what was sent times `gain` over the track's correction, with `gain` times the track's noise. `samples` are
/// the first antenna's, and each next one's are `stride` later.
template <class Use>
HWY_INLINE void combine(const Track& track, int symbol, int from, int count, const Iq* samples,
                        std::size_t stride, Use use) {
  const auto with = [&]<int Antennas>() HWY_ATTR {
    if (track.drifts) return combine_of<Antennas, true>(track, symbol, from, count, samples, stride, use);
    combine_of<Antennas, false>(track, symbol, from, count, samples, stride, use);
  };
  if (track.antennas == 1) return with.template operator()<1>();
  if (track.antennas == 2) return with.template operator()<2>();
  with.template operator()<4>();
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
