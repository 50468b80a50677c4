#include "rig/air/fading.h"

#include <cmath>
#include <numbers>

#include "base/random.h"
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
constexpr double kSlotSeconds = kSlotTime * 1e-9;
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
void draw_taps(const FadingPath& path, const DelayLine& line, Slot slot, Taps& taps) {
  constexpr int kWaves = 8;
  const Words d;
  const std::uint64_t seed = path.propagation.doppler_hz > 0 ? path.seed : mix(path.seed, slot);
  const auto most_turns = static_cast<float>(path.propagation.doppler_hz * kSlotSeconds);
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
      radians[wave] = turns * all(float{kTurn});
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

/// One tap, with a phase for each antenna. Returns its Doppler shift.
double draw_line_of_sight(const FadingPath& path, Taps& taps) {
  Random random(path.seed);
  for (int antenna = 0; antenna < path.antennas; ++antenna) {
    const nr::Complex gain = std::polar(path.amplitude, static_cast<float>(kTurn * random.uniform()));
    for (int term = 0; term < kTerms; ++term) {
      taps[antenna][term][0] = term == 0 ? gain.real() : 0;
      taps[antenna][term][kTapLanes] = term == 0 ? gain.imag() : 0;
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

/// One vector of subcarriers of one antenna, in all symbols.
HWY_INLINE void pass_through(const DelayLine& line, int subcarrier, const float (*taps)[2 * kTapLanes],
                             const ComplexVector* sent, std::size_t row, const nr::Iq* noise, nr::Iq* out) {
  ComplexVector terms[kTerms] = {all(nr::Complex()), all(nr::Complex()), all(nr::Complex())};
  for (int tap = 0; tap < line.taps; ++tap) {
    const ComplexVector response =
        load(&line.responses[2 * tap * DelayLine::kStride + subcarrier], DelayLine::kStride);
    for (int term = 0; term < kTerms; ++term)
      terms[term] =
          add_product(terms[term], response, {all(taps[term][tap]), all(taps[term][kTapLanes + tap])});
  }
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    const FloatVector time = all(time_of(symbol));
    const ComplexVector channel = add_product(terms[0], add_product(terms[1], terms[2], time), time);
    store(add_product(widen(load_pairs(noise + symbol * row)), sent[symbol], channel), out + symbol * row);
  }
}

}  // namespace

void fade_grid(const FadingPath& path, const phy::Pusch& pusch, const nr::Point* grid, const nr::Iq* noise,
               nr::Iq* out) {
  const DelayLine& line = delay_line(path.propagation.model);
  HWY_ALIGN Taps taps;
  double offset_hz = path.propagation.offset_hz;
  if (path.propagation.model == Propagation::Model::kFlat) {
    offset_hz += draw_line_of_sight(path, taps);
  } else {
    draw_taps(path, line, pusch.slot, taps);
  }

  const int qm = pusch.pdu.qam_mod_order;
  const double turns = offset_hz * kSlotSeconds;
  const auto turn_of = [](double part) {
    return std::polar(1.0F, static_cast<float>(kTurn * std::fmod(part, 1)));
  };
  const nr::Complex step = turn_of(turns / nr::kGridSymbols);
  std::array<nr::Complex, nr::kGridSymbols> rotations{turn_of(turns * pusch.slot)};
  for (int symbol = 1; symbol < nr::kGridSymbols; ++symbol)
    rotations[symbol] = nr::times(rotations[symbol - 1], step);

  // From the last vector to the first, which then covers what the last one spilled into the next symbol.
  const int row = pusch.pdu.rb_size * nr::kSubcarriersPerPrb;
  const int last = (row - 1) / kFloatLanes * kFloatLanes;
  const auto slope = static_cast<float>(-kTurn * nr::kSubcarrierHertz * 1e-9 * path.propagation.delay_ns);
  ComplexVector delay = slope == 0 ? all(nr::Complex(1)) : Ramp(slope).next();
  const ComplexVector delay_step = all(std::polar(1.0F, -slope * kFloatLanes));
  const FloatVector pilot_level = hn::OddEven(all(0.0F), all(nr::kPilotLevel));
  for (int at = last; at >= 0; at -= kFloatLanes, delay = delay * delay_step) {
    ComplexVector sent[nr::kGridSymbols];
    for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
      const bool pilots = phy::is_pilot_symbol(symbol);
      sent[symbol] = levels_of(grid + symbol * row + at, pilots ? 1 : qm / 2) *
                     (delay * all(rotations[symbol])) * (pilots ? pilot_level : all(nr::unit_level(qm)));
    }
    for (int antenna = 0; antenna < path.antennas; ++antenna) {
      const std::size_t first = antenna * nr::kGridSymbols * row + at;
      pass_through(line, pusch.pdu.rb_start * nr::kSubcarriersPerPrb + at, taps[antenna], sent, row,
                   noise + first, out + first);
    }
  }
}

}  // namespace ranpool::rig::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::rig {

HWY_EXPORT(fade_grid);

void fade(const FadingPath& path, const phy::Pusch& pusch, std::span<const nr::Point> grid,
          const nr::Iq* noise, nr::Iq* out) {
  HWY_DYNAMIC_DISPATCH(fade_grid)(path, pusch, grid.data(), noise, out);
}

}  // namespace ranpool::rig
#endif
