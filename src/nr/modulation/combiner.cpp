#include "nr/modulation/combiner.h"

#include <cmath>

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/combiner.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/combining-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// Dividing by the root of the gain leaves the same noise on every element, so fades stay visible to the
/// receiver, which weighs its soft bits by them. Interference stays visible as noise, on a smooth channel.
/// Combining takes the timing offset out, so it is put back for the receiver to measure.
void combine_symbols(const PuschPdu& pdu, const Track& track, const Iq* samples, float scale, Iq* out) {
  const FloatVector level = all(scale);
  const Ramp first_offset(track.ramp / 2);
  for (int symbol = pdu.start_symbol_index; has_bit(pdu.symbols(), symbol); ++symbol) {
    Iq* first = out + symbol * track.subcarriers;
    Ramp offset = first_offset;
    combine(track, symbol, 0, track.subcarriers, samples + symbol * track.subcarriers,
            kGridSymbols * track.subcarriers,
            [=, &offset, weighted = track.is_weighted](int index, ComplexVector matched, FloatVector gain,
                                                       FloatVector full_gain) HWY_ATTR {
              const FloatVector rough = hn::ApproximateReciprocalSqrt(full_gain + all(1e-6F));
              const FloatVector newton = hn::NegMulAdd(full_gain * all(0.5F), rough * rough, all(1.5F));
              FloatVector factor = rough * newton * level;
              if (weighted) factor *= full_gain / (gain + all(1e-20F));
              store(matched * offset.next() * factor, first + index);
            });
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(combine_symbols);

namespace {

/// Brings the result to the level of the antennas that make it up, or as near as leaves room for its peaks.
float level_of(std::span<const PilotReadings> antennas, const Track& track) {
  constexpr float kMostPower = 4000.0F * 4000;
  float whitened = 1e-6F;
  float weighted = 0;
  for (int antenna = 0; antenna < track.antennas; ++antenna) {
    const float power = antennas[antenna].mean_power();
    const float share = power * track.whitening[antenna] * track.whitening[antenna];
    whitened += share;
    weighted += share * power;
  }
  return std::sqrt(std::min(weighted / whitened, kMostPower) / whitened);
}

}  // namespace

Combiner::Combiner()
    : readings_(kMaxAntennas),
      tracker_(1),
      planes_(Track::floats(kMaxGridPrbs, kMaxAntennas, 1)),
      combined_(grid_elements(kMaxGridPrbs) + kPadding) {
  prepare_gold_tables();
}

std::span<const Iq> Combiner::combine(const PuschPdu& pdu, std::span<const Iq> samples) {
  const std::size_t elements = grid_elements(pdu.rb_size);
  const std::size_t row = pdu.subcarriers();
  PilotSamples pilots{.antenna_stride = elements, .antennas = static_cast<int>(samples.size() / elements)};
  for (int symbol = 0; symbol < kGridSymbols; ++symbol) pilots.symbols[symbol] = &samples[symbol * row];
  const PilotPattern pattern = read_pilots(pdu, pilots, readings_.data());
  Track track{.planes = planes_.data()};
  const int first = GridStrip::first_prb(pdu.rb_size) * kSubcarriersPerPrb;
  const GridStrip strip{&samples[first],
                        first,
                        std::min(pdu.rb_size, GridStrip::kPrbs) * kSubcarriersPerPrb,
                        row,
                        elements,
                        pdu.symbols() & ~pdu.dmrs_symb_pos};
  tracker_.follow(pattern, std::span(readings_).first(pilots.antennas), 0, strip, track);
  HWY_DYNAMIC_DISPATCH(combine_symbols)
  (pdu, track, samples.data(), level_of(readings_, track), combined_.data());
  return {combined_.data(), elements};
}

}  // namespace ranpool::nr
#endif
