#include "nr/modulation/combiner.h"

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/combiner.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/combining-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// Dividing by the root of the gain leaves the same noise on every element, so fades stay visible to the
/// receiver, which weighs its soft bits by them.
void combine_symbols(const Track& track, const Iq* samples, Iq* out) {
  float squares = 0;
  for (int antenna = 0; antenna < track.antennas; ++antenna)
    squares += track.whitening[antenna] * track.whitening[antenna];
  // Keeps the signal at the antennas' mean level.
  const FloatVector level = all(1 / std::sqrt(squares));
  for (int symbol = 0; symbol < kGridSymbols; ++symbol) {
    Iq* first = out + symbol * track.subcarriers;
    combine(track, symbol, 0, track.subcarriers, samples + symbol * track.subcarriers,
            kGridSymbols * track.subcarriers,
            [=](int index, ComplexVector matched, FloatVector gain) HWY_ATTR {
              const FloatVector rough = hn::ApproximateReciprocalSqrt(gain + all(1e-6F));
              const FloatVector newton = hn::NegMulAdd(gain * all(0.5F), rough * rough, all(1.5F));
              store(matched * (rough * newton * level), first + index);
            });
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(combine_symbols);

Combiner::Combiner()
    : readings_(kMaxAntennas),
      planes_(Track::floats(kMaxGridPrbs, kMaxAntennas)),
      combined_(grid_elements(kMaxGridPrbs) + kPadding) {
  prepare_gold_tables();
}

std::span<const Iq> Combiner::combine(const Placement& placement, std::span<const Iq> samples) {
  const std::size_t elements = grid_elements(placement.prbs);
  const std::size_t antennas = samples.size() / elements;
  std::array<PilotSymbols, kMaxAntennas> pilots{};
  for (std::size_t antenna = 0; antenna < antennas; ++antenna) {
    for (int at = 0; at < 2; ++at)
      pilots[antenna][at] = &samples[antenna * elements + kPilotSymbols[at] * placement.subcarriers()];
  }
  read_pilots(placement, std::span(pilots).first(antennas), readings_.data());
  Track track{.planes = planes_.data()};
  tracker_.follow(std::span(readings_).first(antennas), 0, track);
  HWY_DYNAMIC_DISPATCH(combine_symbols)(track, samples.data(), combined_.data());
  return {combined_.data(), elements};
}

}  // namespace ranpool::nr
#endif
