#include "nr/modulation/pilots.h"

#include "nr/modulation/gold.h"
#include "nr/modulation/low_papr.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/pilots.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/timing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

constexpr int kStride = PilotReadings::kStride;

// Each of these gives a vector of what was sent in one of the pattern's symbols, over its power.

class GoldPilots {
 public:
  GoldPilots(const PuschPdu& pdu, const PilotPattern& pattern)
      : scale_(0.5F / (pdu.has_data_beside_pilots() ? unit_level(2) : kPilotLevel)) {
    for (int index = 0; index < pattern.count; ++index)
      bits_[index].generate(pdu, pattern.symbols[index], pdu.rb_start, pdu.rb_size);
  }

  HWY_INLINE ComplexVector at(int index, int pilot) const {
    const auto signs = [&](int plane) HWY_ATTR {
      const std::uint64_t word = bits_[index].plane(plane)[pilot / 64] >> pilot % 64;
      return hn::IfThenElse(hn::LoadMaskBits(Floats(), reinterpret_cast<const std::uint8_t*>(&word)),
                            all(-scale_), all(scale_));
    };
    return {signs(0), signs(1)};
  }

 private:
  float scale_;
  std::array<PilotBits, kMaxPilotSymbols> bits_;
};

class LowPaprPilots {
 public:
  explicit LowPaprPilots(const PuschPdu& pdu) {
    low_papr_sequence(pdu.dmrs_scrambling_id % 30, pdu.rb_size * kPilotsPerPrb, values_.data(), kStride);
  }

  HWY_INLINE ComplexVector at(int /*index*/, int pilot) const {
    return load(&values_[pilot], kStride) * all(unit_level(2) / kPilotLevel);
  }

 private:
  std::array<float, 2 * kStride> values_;
};

struct Subcarriers {
  ComplexVector even;
  ComplexVector odd;
};

/// For a vector of pilots, of which there are `count` in all.
HWY_INLINE Subcarriers load_subcarriers(const Iq* symbol, int pilot, int count) {
  const Pairs d;
  const auto low = load_pairs(symbol + 2 * pilot);
  const auto high = load_pairs(symbol + 2 * pilot + kFloatLanes);
  const auto inside = hn::FirstN(d, std::min(count - pilot, kFloatLanes));
  return {widen(hn::IfThenElseZero(inside, hn::ConcatEven(d, high, low))),
          widen(hn::IfThenElseZero(inside, hn::ConcatOdd(d, high, low)))};
}

/// Each pilot symbol's part in the early and the late one.
using Fold = std::array<std::array<float, 2>, kMaxPilotSymbols>;

Fold fold_of(const PilotPattern& pattern) {
  const PilotPattern::Clock clock = pattern.clock();
  Fold fold{};
  for (int index = 0; index < pattern.count; ++index) {
    const float time = clock.first + pattern.symbols[index] * clock.step;
    fold[index] = {(1 - time) / pattern.count, (1 + time) / pattern.count};
  }
  return fold;
}

/// `offset` leads from the first antenna's even subcarriers to these pilots. Two symbols need no `fold`.
template <bool Folds, class Sent>
HWY_INLINE void read_group(const PilotPattern& pattern, const PilotSamples& samples, std::size_t offset,
                           const Sent& sent, const Fold& fold, int count, PilotReadings& out) {
  FloatVector position = hn::Iota(Floats(), 0.5F * (1 - count));
  FloatVector empty = all(0.0F);
  FloatVector energy = empty;
  FloatVector change_energy = empty;
  FloatVector noise_squares = empty;
  ComplexVector sum = all(Complex());
  ComplexVector moment = sum;
  ComplexVector change = sum;
  const FloatVector half_gain = all(pattern.gain / 2);
  const auto symbol_of = [&](int index) HWY_ATTR { return samples.symbols[pattern.symbols[index]] + offset; };
  const std::array<const Iq*, 2> two = {symbol_of(0), Folds ? nullptr : symbol_of(1)};
  for (int at = 0; at < count; at += kFloatLanes, position += all(float{kFloatLanes})) {
    // As on two empty elements.
    FloatVector between = all(0.0F);
    const auto reading = [&](int index) HWY_ATTR {
      const Subcarriers heard = load_subcarriers(Folds ? symbol_of(index) : two[index], at, count);
      between = add_power(between, heard.odd);
      return correlation(heard.even, sent.at(index, at));
    };
    ComplexVector early = reading(0);
    ComplexVector late = Folds ? early * all(fold[0][1]) : reading(1);
    if constexpr (Folds) {
      early = early * all(fold[0][0]);
      for (int index = 1; index < pattern.count; ++index) {
        const ComplexVector next = reading(index);
        early = add_product(early, next, all(fold[index][0]));
        late = add_product(late, next, all(fold[index][1]));
      }
      between *= all(2.0F / pattern.count);
    }
    hn::Store(between * all(0.5F), Floats(), &out.empty[at]);
    store(early, out.symbol(0) + at, kStride);
    store(late, out.symbol(1) + at, kStride);
    const ComplexVector both = late + early;
    const ComplexVector apart = late - early;
    const FloatVector apart_power = add_power(all(0.0F), apart);
    sum = sum + both;
    moment = add_product(moment, both, position);
    energy = add_power(energy, both);
    change = change + apart;
    change_energy += apart_power;
    empty += between;
    const FloatVector noise = hn::MulAdd(apart_power, half_gain, between);
    noise_squares = hn::MulAdd(noise, noise, noise_squares);
  }
  out.count = count;
  out.empty_noise = total(empty) / (2 * count);
  out.sum = total(sum) / 2.0F;
  out.moment = total(moment) / 2.0F;
  out.energy = total(energy) / 4;
  out.change = total(change) / 2.0F;
  out.change_energy = total(change_energy) / 4;
  out.noise_squares = total(noise_squares);
}

/// The noise on an element at most: by how far each reading lies off the line through its neighbours in its
/// comb, or by how the two symbols differ.
float noise_among_readings(const PilotPattern& pattern, const PilotReadings& readings) {
  const int lag = pattern.combs();
  const float one = 1;
  const Complex sum = autocorrelation({&readings, 1}, &one, lag);
  const Complex turn = power(sum) > 0 ? sum / std::abs(sum) : 1;
  const int count = readings.count - 2 * lag;
  FloatVector energy = all(0.0F);
  for (int symbol = 0; symbol < 2; ++symbol) {
    for (int at = 0; at < count; at += kFloatLanes) {
      const float* below = readings.symbol(symbol) + at;
      const ComplexVector line = load(below, kStride) * all(turn / 2.0F) +
                                 load(below + 2 * lag, kStride) * all(std::conj(turn) / 2.0F);
      energy += hn::IfThenElseZero(hn::FirstN(Floats(), std::min(count - at, kFloatLanes)),
                                   add_power(all(0.0F), load(below + lag, kStride) - line));
    }
  }
  const float by_band = total(energy) / (3 * count * pattern.independent());
  return pattern.gain *
         (pattern.count == 1 ? by_band : std::min(by_band, 2 * readings.change_energy / readings.count));
}

template <class Sent>
HWY_INLINE void read_antennas(const PuschPdu& pdu, const PilotPattern& pattern, const PilotSamples& samples,
                              const Sent& sent, PilotReadings* out) {
  const int count = pdu.rb_size * kPilotsPerPrb;
  const Fold fold = pattern.count == 2 ? Fold{} : fold_of(pattern);
  for (int antenna = 0; antenna < samples.antennas; ++antenna) {
    for (int group = 0; group < pattern.groups(); ++group, ++out) {
      const std::size_t offset = antenna * samples.antenna_stride + group;
      if (pattern.count == 2) {
        read_group<false>(pattern, samples, offset, sent, fold, count, *out);
      } else {
        read_group<true>(pattern, samples, offset, sent, fold, count, *out);
      }
      if (!pattern.has_empty) out->empty_noise = noise_among_readings(pattern, *out);
    }
  }
}

/// If one of two symbols is silent, their difference is as strong as their mean.
bool may_have_silence(const PilotPattern& pattern, std::span<const PilotReadings> groups) {
  if (pattern.count != 2) return pattern.count > 2;
  float energy = 0;
  float change_energy = 0;
  for (const PilotReadings& readings : groups) {
    energy += readings.energy;
    change_energy += readings.change_energy;
  }
  return change_energy > 0.6F * energy;
}

/// Those that hold nothing, or only noise while another stands far above it. A fade seldom falls that far
/// within a slot.
SymbolMask silent_symbols(const PilotPattern& pattern, const PilotSamples& samples, int count) {
  std::array<float, kMaxPilotSymbols> pilots{};
  std::array<float, kMaxPilotSymbols> between{};
  for (int index = 0; index < pattern.count; ++index) {
    FloatVector even = all(0.0F);
    FloatVector odd = even;
    for (int antenna = 0; antenna < samples.antennas; ++antenna) {
      const Iq* symbol = samples.symbols[pattern.symbols[index]] + antenna * samples.antenna_stride;
      for (int at = 0; at < count; at += kFloatLanes) {
        const Subcarriers heard = load_subcarriers(symbol, at, count);
        even = add_power(even, heard.even);
        odd = add_power(odd, heard.odd);
      }
    }
    pilots[index] = total(even);
    between[index] = total(odd);
  }
  const float loudest = std::ranges::max(pilots);
  const float noise = std::ranges::max(between);
  const float chance = 4 * noise / std::sqrt(static_cast<float>(count * samples.antennas));
  SymbolMask silent = 0;
  for (int index = 0; index < pattern.count && loudest > 0; ++index) {
    const bool is_noise = pattern.has_empty ? pilots[index] <= noise + chance && loudest > noise + 16 * chance
                                            : 16 * pilots[index] < loudest;
    if (is_noise || pilots[index] == 0) silent |= 1U << pattern.symbols[index];
  }
  return silent;
}

}  // namespace

void read_heard(const PuschPdu& pdu, const PilotSamples& samples, PilotPattern& pattern, PilotReadings* out) {
  if (pdu.transform_precoding) {
    read_antennas(pdu, pattern, samples, LowPaprPilots(pdu), out);
  } else {
    read_antennas(pdu, pattern, samples, GoldPilots(pdu, pattern), out);
  }
  if (!may_have_silence(pattern, {out, static_cast<std::size_t>(samples.antennas * pattern.groups())}))
    return;
  const SymbolMask silent = silent_symbols(pattern, samples, out->count);
  if (silent == 0) return;
  SymbolMask heard = 0;
  for (int index = 0; index < pattern.count; ++index) heard |= 1U << pattern.symbols[index];
  pattern = PilotPattern(pdu, heard & ~silent);
  read_heard(pdu, samples, pattern, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(read_heard);

PilotPattern::PilotPattern(const PuschPdu& pdu, SymbolMask heard)
    : layers(pdu.nr_of_layers), has_empty(!pdu.has_data_beside_pilots() && groups() == 1) {
  for (; heard != 0; heard &= heard - 1) symbols[count++] = std::countr_zero(heard);
  // With both groups free of data, a pilot has twice the power.
  gain = 0.5F * static_cast<float>(count * pdu.num_dmrs_cdm_grps_no_data);
}

PilotPattern::Clock PilotPattern::clock() const {
  if (count == 1) return {0, 0};
  int sum = 0;
  int squares = 0;
  for (const int symbol : std::span(symbols).first(count)) {
    sum += symbol;
    squares += symbol * symbol;
  }
  // From the symbols' mean, in units of their standard deviation.
  const float scale = 1 / std::sqrt(static_cast<float>(count * squares - sum * sum));
  return {-sum * scale, count * scale};
}

PilotPattern read_pilots(const PuschPdu& pdu, const PilotSamples& samples, PilotReadings* out) {
  PilotPattern pattern(pdu, pdu.dmrs_symb_pos);
  HWY_DYNAMIC_DISPATCH(read_heard)(pdu, samples, pattern, out);
  return pattern;
}

}  // namespace ranpool::nr
#endif
