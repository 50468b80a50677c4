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

/// What was sent in each of the pattern's symbols, worked out once for all antennas.
class SentPilots {
 public:
  SentPilots(const PuschPdu& pdu, const PilotPattern& pattern) {
    const int count = pdu.rb_size * kPilotsPerPrb;
    if (pdu.transform_precoding) {
      constexpr float kUnit = 16384;
      scale_ = unit_level(2) / (kPilotLevel * kUnit);
      std::array<float, 2 * kStride> values;
      low_papr_sequence(pdu.dmrs_scrambling_id % 30, count, values.data(), kStride);
      for (int index = 0; index < pattern.count; ++index) {
        fill(index, count, [&](int pilot) HWY_ATTR {
          const ComplexVector value = load(&values[pilot], kStride) * all(kUnit);
          return hn::BitCast(Pairs(), narrow(value.re, value.im));
        });
      }
      return;
    }
    scale_ = 0.5F / (pdu.has_data_beside_pilots() ? unit_level(2) : kPilotLevel);
    for (int index = 0; index < pattern.count; ++index) {
      PilotBits bits;
      bits.generate(pdu, pattern.symbols[index], pdu.rb_start, pdu.rb_size);
      fill(index, count, [&](unsigned pilot) HWY_ATTR {
        const auto negation = [&](int plane) HWY_ATTR {
          const std::uint64_t word = bits.plane(plane)[pilot / 64] >> pilot % 64;
          return hn::IfThenElseZero(hn::LoadMaskBits(Pairs(), reinterpret_cast<const std::uint8_t*>(&word)),
                                    hn::Set(Pairs(), static_cast<std::int32_t>(0xFFFEU << 16 * plane)));
        };
        return hn::Xor3(hn::Set(Pairs(), 0x00010001), negation(0), negation(1));
      });
    }
  }

  /// A vector of samples over the pilots that they carried. Past the last pilot it is 0.
  HWY_INLINE ComplexVector reading(PairVector samples, int index, int pilot) const {
    const auto part = [&](int offset) HWY_ATTR {
      const PairVector sent = hn::Load(Pairs(), &values_[index][2 * pilot + offset]);
      return hn::ConvertTo(Floats(), add_dot(hn::Zero(Pairs()), samples, sent)) * all(scale_);
    };
    return {part(0), part(kFloatLanes)};
  }

 private:
  template <class Sent>
  HWY_INLINE void fill(int index, int count, Sent sent_at) {
    for (int pilot = 0; pilot < count; pilot += kFloatLanes) {
      const PairVector sent =
          hn::IfThenElseZero(hn::FirstN(Pairs(), std::min(count - pilot, kFloatLanes)), sent_at(pilot));
      hn::Store(sent, Pairs(), &values_[index][2 * pilot]);
      hn::Store(turned_forth(sent), Pairs(), &values_[index][2 * pilot + kFloatLanes]);
    }
  }

  float scale_;
  /// A vector of Iq, and then the same times j.
  alignas(64) std::array<std::array<std::int32_t, 2 * kStride>, kMaxPilotSymbols> values_;
};

struct Subcarriers {
  PairVector even;
  PairVector odd;
};

/// For a vector of pilots.
HWY_INLINE Subcarriers load_subcarriers(const Iq* symbol, int pilot) {
  const auto low = load_pairs(symbol + 2 * pilot);
  const auto high = load_pairs(symbol + 2 * pilot + kFloatLanes);
  return {hn::ConcatEven(Pairs(), high, low), hn::ConcatOdd(Pairs(), high, low)};
}

HWY_INLINE FloatVector power_of(PairVector samples) {
  // The greatest wraps to its negative.
  return hn::Abs(hn::ConvertTo(Floats(), add_dot(hn::Zero(Pairs()), samples, samples)));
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
template <bool Folds, bool MayBeFlat>
HWY_NOINLINE HWY_FLATTEN void read_group(const PilotPattern& pattern, const PilotSamples& samples,
                                         std::size_t offset, const SentPilots& sent, const Fold& fold,
                                         int count, PilotReadings& HWY_RESTRICT out) {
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
  int at = 0;
  for (; at < count; at += kFloatLanes, position += all(float{kFloatLanes})) {
    // As on two empty elements.
    FloatVector between = all(0.0F);
    const auto reading = [&](int index) HWY_ATTR {
      const Subcarriers heard = load_subcarriers(Folds ? symbol_of(index) : two[index], at);
      between = index == 0 ? power_of(heard.odd) : between + power_of(heard.odd);
      return sent.reading(heard.even, index, at);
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
    between = hn::IfThenElseZero(hn::FirstN(Floats(), std::min(count - at, kFloatLanes)), between);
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
  for (int past = 0; past < kMaxFloatLanes; past += kFloatLanes) {
    for (int symbol = 0; symbol < 2; ++symbol) store(all(Complex()), out.symbol(symbol) + at + past, kStride);
  }
  out.count = count;
  out.empty_noise = total(empty) / (2 * count);
  out.energy = total(energy) / 4;
  out.change_energy = total(change_energy) / 4;
  if constexpr (!MayBeFlat) return;
  out.sum = total(sum) / 2.0F;
  out.moment = total(moment) / 2.0F;
  out.change = total(change) / 2.0F;
  out.noise_squares = total(noise_squares);
}

/// The noise on an element at most: by how far each reading lies off the line through its neighbours in its
/// comb, or by how the two symbols differ.
float noise_among_readings(const PilotPattern& pattern, const PilotReadings& readings) {
  const int lag = pattern.combs();
  const float one = 1;
  const Complex sum = autocorrelations({&readings, 1}, &one, std::array{lag})[0];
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

HWY_NOINLINE void read_antennas(const PuschPdu& pdu, const PilotPattern& pattern, const PilotSamples& samples,
                                PilotReadings* out) {
  const SentPilots sent(pdu, pattern);
  const int count = pdu.rb_size * kPilotsPerPrb;
  const Fold fold = pattern.count == 2 ? Fold{} : fold_of(pattern);
  auto read = samples.antennas == 1 ? read_group<false, true> : read_group<false, false>;
  if (pattern.count != 2) read = read_group<true, true>;
  for (int antenna = 0; antenna < samples.antennas; ++antenna) {
    for (int group = 0; group < pattern.groups(); ++group, ++out) {
      read(pattern, samples, antenna * samples.antenna_stride + group, sent, fold, count, *out);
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
        const Subcarriers heard = load_subcarriers(symbol, at);
        const auto inside = hn::FirstN(Floats(), std::min(count - at, kFloatLanes));
        even += hn::IfThenElseZero(inside, power_of(heard.even));
        odd += hn::IfThenElseZero(inside, power_of(heard.odd));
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
  read_antennas(pdu, pattern, samples, out);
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
