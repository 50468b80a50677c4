#include "rig/air/fading.h"

#include <cmath>
#include <numbers>

#include "rig/air/delay_lines.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rig/air/fading.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"
#include "rig/air/draws-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::rig::HWY_NAMESPACE {
namespace {
using namespace nr::HWY_NAMESPACE;

constexpr double kTurn = 2 * std::numbers::pi;
constexpr double kTickSeconds = kSlotTime * 1e-9;
constexpr int kTapLanes = nr::kMaxFloatLanes;
/// A tap is a polynomial in time through the slot, which is within -35 dB of its sinusoids at 400 Hz.
constexpr int kTerms = 3;
/// For each antenna and term, the taps' real parts and then their imaginary ones.
using Taps = float[nr::kMaxAntennas][kTerms][2 * kTapLanes];

/// In slots, from the middle of this one.
constexpr float time_of(int symbol) { return (symbol + 0.5F) / nr::kGridSymbols - 0.5F; }

/// Turns clockwise.
HWY_INLINE ComplexVector phasor(hn::Vec<Words> turns) {
  return widen(hn::BitCast(Pairs(), on_circle(turns))) * all(1.0F / 32768);
}

/// Each tap is a sum of waves that leave the device at evenly spread angles, as in Clarke's model. A phase is
/// a fraction of 2^32, so it wraps exactly however long the run.
void draw_taps(const FadingPath& path, const DelayLine& line, Slot slot, int ticks, Taps& taps) {
  constexpr int kWaves = 8;
  const Words d;
  const std::uint64_t seed = path.propagation.doppler_hz > 0 ? path.seed : mix(path.seed, slot);
  const auto most_turns = static_cast<float>(path.propagation.doppler_hz * kTickSeconds);
  for (int tap = 0; tap < line.taps; tap += kFloatLanes) {
    const auto draw = [&](int label) HWY_ATTR {
      return keyed_hash(hn::Iota(d, static_cast<std::uint32_t>(seed) + label * kTapLanes + tap), seed >> 32) *
             hn::Set(d, 0x846CA68B);
    };
    const auto first_angle = hn::ShiftRight<4>(draw(0));
    FloatVector radians[kWaves];
    hn::Vec<Words> phases[kWaves];
    for (int wave = 0; wave < kWaves; ++wave) {
      const auto angle = first_angle + hn::Set(d, static_cast<std::uint32_t>(wave) << 28);
      const FloatVector turns = phasor(angle).re * all(most_turns);
      radians[wave] = turns * all(float{kTurn} * ticks);
      phases[wave] = hn::BitCast(d, hn::NearestInt(turns * all(0x1p31F))) *
                     hn::Set(d, 2 * static_cast<std::uint32_t>(slot));
    }
    const FloatVector scale =
        hn::LoadU(Floats(), &line.amplitudes[tap]) * all(path.amplitude / std::sqrt(float{kWaves}));
    for (int antenna = 0; antenna < path.antennas; ++antenna) {
      ComplexVector value = all(nr::Complex());
      ComplexVector slope = value;
      ComplexVector bend = value;
      for (int wave = 0; wave < kWaves; ++wave) {
        const ComplexVector one = phasor(draw(1 + antenna * kWaves + wave) + phases[wave]);
        value = value + one;
        slope = add_product(slope, one, radians[wave]);
        bend = add_product(bend, one, radians[wave] * radians[wave]);
      }
      store(value * scale, &taps[antenna][0][tap], kTapLanes);
      store(slope * all(nr::Complex(0, -1)) * scale, &taps[antenna][1][tap], kTapLanes);
      store(bend * (scale * all(-0.5F)), &taps[antenna][2][tap], kTapLanes);
    }
  }
}

/// One tap, with a phase for each antenna. Layers arrive orthogonal to each other, as two polarisations do.
/// Returns the Doppler shift.
double draw_line_of_sight(const FadingPath& path, std::span<Taps> layers) {
  constexpr std::array<nr::Complex, 4> kQuarterTurns = {{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}};
  Random random(path.seed);
  for (int antenna = 0; antenna < path.antennas; ++antenna) {
    nr::Complex gain = draw_flat_gain(path.amplitude, random);
    for (Taps& taps : layers) {
      taps[antenna][0][0] = gain.real();
      taps[antenna][0][kTapLanes] = gain.imag();
      gain = nr::times(gain, kQuarterTurns[4 * antenna / path.antennas]);
    }
  }
  return path.propagation.doppler_hz * std::cos(kTurn * random.uniform());
}

/// The levels of one vector of points, whose fields have `bits` bits.
HWY_INLINE ComplexVector levels_of(const nr::Point* points, int bits) {
  const auto fields = hn::PromoteTo(Pairs(), hn::LoadU(hn::Rebind<nr::Point, Pairs>(), points));
  const auto level = [&](int above) HWY_ATTR {
    const auto field = hn::ShiftRightSame(hn::ShiftLeftSame(fields, 32 - above), 32 - bits);
    return hn::MulAdd(hn::ConvertTo(Floats(), field), all(2.0F), all(1.0F));
  };
  return {level(2 * bits), level(bits)};
}

/// What one layer sends on a vector of subcarriers of one symbol. `element` counts through its grid.
HWY_INLINE ComplexVector values_of(const nr::PuschPdu& pdu, const phy::Signal& signal, int layer, int symbol,
                                   int element) {
  if (signal.transformed != nullptr)
    return widen(load_pairs(signal.transformed + element)) * all(1 / phy::Signal::kUnit);
  const nr::Point* points = &signal.points.layer(layer)[element];
  ComplexVector values = all(nr::Complex());
  if (nr::has_bit(pdu.data_symbols(), symbol))
    values = levels_of(points, pdu.qam_mod_order / 2) * all(nr::unit_level(pdu.qam_mod_order));
  if (!nr::has_bit(pdu.dmrs_symb_pos, symbol)) return values;
  const ComplexVector pilots =
      levels_of(points, 1) * all(pdu.has_data_beside_pilots() ? nr::unit_level(2) : nr::kPilotLevel);
  const ComplexVector& odd = layer < 2 ? values : pilots;
  const ComplexVector& even = layer < 2 ? pilots : values;
  return {hn::OddEven(odd.re, even.re), hn::OddEven(odd.im, even.im)};
}

/// One vector of subcarriers of one antenna, in all symbols. Only the taps' first `kUsed` terms are read.
template <int kLayers, int kUsed>
HWY_INLINE void pass_through(const DelayLine& line, int subcarrier, const Taps* taps, int antenna,
                             const ComplexVector (*sent)[kLayers], std::size_t row, const nr::Iq* noise,
                             nr::Iq* out) {
  ComplexVector terms[kLayers][kUsed];
  for (int layer = 0; layer < kLayers; ++layer) {
    const auto& own = taps[layer][antenna];
    ComplexVector sums[kUsed];
    for (ComplexVector& sum : sums) sum = all(nr::Complex());
    for (int tap = 0; tap < line.taps; ++tap) {
      const ComplexVector response =
          load(&line.responses[2 * tap * DelayLine::kStride + subcarrier], DelayLine::kStride);
      for (int term = 0; term < kUsed; ++term)
        sums[term] =
            add_product(sums[term], response, {all(own[term][tap]), all(own[term][kTapLanes + tap])});
    }
    for (int term = 0; term < kUsed; ++term) terms[layer][term] = sums[term];
  }
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    const FloatVector time = all(time_of(symbol));
    ComplexVector heard = widen(load_pairs(noise + symbol * row));
    for (int layer = 0; layer < kLayers; ++layer) {
      ComplexVector channel = terms[layer][kUsed - 1];
      for (int term = kUsed - 2; term >= 0; --term) channel = add_product(terms[layer][term], channel, time);
      heard = add_product(heard, sent[symbol][layer], channel);
    }
    store(heard, out + symbol * row);
  }
}

template <int kLayers, bool kFades>
void fade_layers(FadingPath path, const phy::Pusch& pusch, const phy::Signal& given, const nr::Iq* noise,
                 nr::Iq* out) {
  // Copies, which the stores cannot change.
  const nr::PuschPdu pdu = pusch.pdu;
  const phy::Signal signal = given;
  const DelayLine& line = delay_line(path.propagation.model, pdu.subcarrier_spacing);
  const int ticks = 2 >> pdu.subcarrier_spacing;
  HWY_ALIGN Taps taps[kLayers];
  double offset_hz = path.propagation.offset_hz;
  path.amplitude /= std::sqrt(float{kLayers});
  if constexpr (kFades) {
    for (int layer = 0; layer < kLayers; path.seed = mix(~path.seed, ++layer))
      draw_taps(path, line, pusch.slot, ticks, taps[layer]);
  } else {
    offset_hz += draw_line_of_sight(path, taps);
  }

  const double turns = offset_hz * kTickSeconds;
  const auto turn_of = [](double part) {
    return std::polar(1.0F, static_cast<float>(kTurn * std::fmod(part, 1)));
  };
  const nr::Complex step = turn_of(turns * ticks / nr::kGridSymbols);
  std::array<nr::Complex, nr::kGridSymbols> rotations{turn_of(turns * pusch.slot)};
  for (int symbol = 1; symbol < nr::kGridSymbols; ++symbol)
    rotations[symbol] = nr::times(rotations[symbol - 1], step);

  // From the last vector to the first, which then covers what the last one spilled into the next symbol.
  const int row = pdu.subcarriers();
  const int last = (row - 1) / kFloatLanes * kFloatLanes;
  const auto slope = static_cast<float>(-kTurn * subcarrier_hertz(pdu.subcarrier_spacing) * 1e-9 *
                                        path.propagation.delay_ns);
  ComplexVector delay = slope == 0 ? all(nr::Complex(1)) : Ramp(slope).next();
  const ComplexVector delay_step = all(std::polar(1.0F, -slope * kFloatLanes));
  for (int at = last; at >= 0; at -= kFloatLanes, delay = delay * delay_step) {
    ComplexVector sent[nr::kGridSymbols][kLayers];
    for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
      const ComplexVector turn = delay * all(rotations[symbol]);
      for (int layer = 0; layer < kLayers; ++layer)
        sent[symbol][layer] = values_of(pdu, signal, layer, symbol, symbol * row + at) * turn;
    }
    for (int antenna = 0; antenna < path.antennas; ++antenna) {
      const std::size_t first = antenna * nr::kGridSymbols * row + at;
      pass_through<kLayers, kFades ? kTerms : 1>(line, pdu.rb_start * nr::kSubcarriersPerPrb + at, taps,
                                                 antenna, sent, row, noise + first, out + first);
    }
  }
}

}  // namespace

void fade_grid(const FadingPath& path, const phy::Pusch& pusch, const phy::Signal& signal,
               const nr::Iq* noise, nr::Iq* out) {
  static constexpr std::array kFlat = {fade_layers<1, false>, fade_layers<2, false>, fade_layers<3, false>,
                                       fade_layers<4, false>};
  static constexpr std::array kFading = {fade_layers<1, true>, fade_layers<2, true>, fade_layers<3, true>,
                                         fade_layers<4, true>};
  const auto& by_layers = path.propagation.model == Propagation::Model::kFlat ? kFlat : kFading;
  by_layers[pusch.pdu.nr_of_layers - 1](path, pusch, signal, noise, out);
}

}  // namespace ranpool::rig::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::rig {

HWY_EXPORT(fade_grid);

nr::Complex draw_flat_gain(float amplitude, Random& random) {
  return std::polar(amplitude, static_cast<float>(2 * std::numbers::pi * random.uniform()));
}

void fade(const FadingPath& path, const phy::Pusch& pusch, const phy::Signal& signal, const nr::Iq* noise,
          nr::Iq* out) {
  HWY_DYNAMIC_DISPATCH(fade_grid)(path, pusch, signal, noise, out);
}

}  // namespace ranpool::rig
#endif
