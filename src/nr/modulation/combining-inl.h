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

template <int Antennas, bool Drifts, bool Weighted, class Use>
HWY_INLINE void combine_of(const Track& track, int symbol, int from, int count, const Iq* samples,
                           std::size_t stride, Use use) {
  const FloatVector time = all(track.time[symbol]);
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const float* planes = track.planes + from;
  const float* weights = track.weights(0) + from;
  const PerAntenna whitening = track.whitening;
  for (int at = 0; at < count; at += kFloatLanes) {
    ComplexVector matched = all(Complex());
    FloatVector gain = all(0.0F);
    FloatVector full_gain = gain;
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < Antennas; ++antenna) {
      const float* own = planes + antenna * (Drifts ? 4 : 2) * plane + at;
      ComplexVector channel = load(own, plane);
      if (Drifts) channel = add_product(channel, load(own + 2 * plane, plane), time);
      const ComplexVector sample = widen(load_pairs(samples + antenna * stride + at));
      const FloatVector weight = Weighted ? hn::LoadU(Floats(), weights + antenna * plane + at) : all(1.0F);
      matched = add_correlation(matched, sample * (weight * all(whitening[antenna])), channel);
      full_gain = add_power(full_gain, channel);
      gain = Weighted ? hn::MulAdd(weight, add_power(all(0.0F), channel), gain) : full_gain;
    }
    use(at, matched, gain, full_gain);
  }
}

/// Calls `use(index, matched, gain, full_gain)` for vectors that cover `count` subcarriers from `from` on.
/// `matched` is what was sent times `gain` over the track's correction, with `gain` times the track's noise.
/// `full_gain` is what it would be without interference. `samples` are the first antenna's, and each next
/// one's are `stride` later.
template <class Use>
HWY_INLINE void combine(const Track& track, int symbol, int from, int count, const Iq* samples,
                        std::size_t stride, Use use) {
  const auto with = [&]<int Antennas>() HWY_ATTR {
    const auto run = [&]<bool Drifts>() HWY_ATTR {
      if (track.is_weighted)
        return combine_of<Antennas, Drifts, true>(track, symbol, from, count, samples, stride, use);
      combine_of<Antennas, Drifts, false>(track, symbol, from, count, samples, stride, use);
    };
    track.drifts ? run.template operator()<true>() : run.template operator()<false>();
  };
  if (track.antennas == 1) return with.template operator()<1>();
  if (track.antennas == 2) return with.template operator()<2>();
  with.template operator()<4>();
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
