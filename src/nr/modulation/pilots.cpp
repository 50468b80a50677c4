#include "nr/modulation/pilots.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "nr/modulation/gold.h"
#include "nr/modulation/low_papr.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/pilots.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/sent_pilots-inl.h"
#include "nr/modulation/timing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// So many are expanded at a time, and stay in the first-level cache. Their pilots are whole words of bits.
constexpr int kChunkPrbs = 32;
constexpr int kChunkPilots = kChunkPrbs * kPilotsPerPrb;
constexpr int kChunkRow = kChunkPrbs * kSubcarriersPerPrb + kPadding;

using SymbolPair = std::array<int, 2>;

/// What was sent in two symbols, a chunk at a time.
class SentPilots {
 public:
  HWY_INLINE SentPilots(const PuschPdu& pdu, SymbolPair symbols) : is_low_papr_(pdu.transform_precoding) {
    if (is_low_papr_) {
      low_papr_sequence(pdu.dmrs_scrambling_id % 30, pdu.rb_size * kPilotsPerPrb, sequence_.data(), kStride);
    } else {
      for (int at = 0; at < 2; ++at) bits_[at].generate(pdu, symbols[at], pdu.rb_start, pdu.rb_size);
    }
  }

  /// As PilotReadings::scale.
  static float scale(const PuschPdu& pdu) {
    if (pdu.transform_precoding) return unit_level(2) / (kPilotLevel * kUnit);
    return 0.5F / (pdu.has_data_beside_pilots() ? unit_level(2) : kPilotLevel);
  }
  /// A reading's over its sample's.
  static float power(const PuschPdu& pdu) { return pdu.transform_precoding ? kUnit * kUnit : 2; }

  /// Four Iq for each pilot: the first symbol's, that times j, and the same for the second.
  HWY_INLINE const std::int32_t* chunk(int first, int count) {
    for (int at = 0; at < count; at += kFloatLanes) {
      const PairVector early = vector(0, first + at);
      const PairVector late = vector(1, first + at);
      hn::StoreInterleaved4(early, turned_forth(early), late, turned_forth(late), Pairs(), &chunk_[4 * at]);
    }
    return chunk_.data();
  }

 private:
  static constexpr float kUnit = 16384;
  static constexpr int kStride = round_up(kMaxPilots, kMaxFloatLanes) + kMaxFloatLanes;

  HWY_INLINE PairVector vector(int symbol, unsigned pilot) const {
    if (!is_low_papr_) return sent_pilots(bits_[symbol], pilot);
    const ComplexVector value = load(&sequence_[pilot], kStride) * all(kUnit);
    return hn::BitCast(Pairs(), narrow(value.re, value.im));
  }

  bool is_low_papr_;
  std::array<PilotBits, 2> bits_;
  alignas(64) std::array<std::int32_t, 4 * kChunkPilots> chunk_;
  std::array<float, 2 * kStride> sequence_;
};

/// Sums over the band, in the lanes of a reading, of PilotReadings::empty, and of two pilots.
struct Sums {
  Reading energy;
  Reading empty;
  Reading empty_peak;
  alignas(64) std::array<std::int64_t, 2 * kMaxAntennas> zeros;
};

/// Four subcarriers of each of a part's antennas.
template <class D>
HWY_INLINE hn::Vec<D> load_antennas(D d, const Iq* first) {
  if constexpr (hn::MaxLanes(D()) == 4) {
    return hn::LoadU(d, reinterpret_cast<const std::int32_t*>(first));
  } else {
    const hn::Half<D> half;
    return hn::Combine(d, load_antennas(half, first + hn::MaxLanes(half) / 4 * 2 * kChunkRow),
                       load_antennas(half, first));
  }
}

/// `early` is the part's first row, and each antenna has an early and a late one.
HWY_INLINE void read_part(const Iq* early, const std::int32_t* sent, int first, int count, int part,
                          PilotReadings& out, Sums& sums) {
  const Pairs d;
  const hn::Repartition<std::int64_t, Pairs> both_symbols;
  Reading* reading = &out.pilots[first];
  Reading* above = &out.empty[first / 2];
  FloatVector energy[] = {first == 0 ? all(0.0F) : get(sums.energy, part), all(0.0F)};
  FloatVector empty = first == 0 ? all(0.0F) : get(sums.empty, part);
  FloatVector peak = first == 0 ? all(0.0F) : get(sums.empty_peak, part);
  auto zeros = first == 0 ? hn::Zero(both_symbols) : hn::Load(both_symbols, &sums.zeros[part / 2]);
  for (const Reading* end = reading + count; reading < end;) {
    HWY_UNROLL(3)
    for (int pair = 0; pair < kPilotsPerPrb / 2; ++pair, early += 4) {
      const PairVector heard[] = {load_antennas(d, early), load_antennas(d, early + kChunkRow)};
      const PairVector both[] = {hn::InterleaveLower(d, heard[0], heard[1]),
                                 hn::InterleaveUpper(d, heard[0], heard[1])};
      const PairVector even = lower_halves(both[0], both[1]);
      const PairVector odd = upper_halves(both[0], both[1]);
      HWY_UNROLL(2)
      for (int at = 0; at < 2; ++at, sent += 4) {
        const FloatVector value =
            product(hn::InterleaveLower(d, both[at], both[at]), hn::LoadDup128(d, sent));
        energy[at] = hn::MulAdd(value, value, energy[at]);
        put(value, *reading++, part);
      }
      zeros -= hn::VecFromMask(both_symbols, hn::BitCast(both_symbols, even) == hn::Zero(both_symbols));
      const FloatVector power = power_of(odd);
      empty += power;
      peak = hn::Max(peak, power);
      put(power, *above++, part);
    }
  }
  put(energy[0] + energy[1], sums.energy, part);
  put(empty, sums.empty, part);
  put(antenna_peaks(peak), sums.empty_peak, part);
  hn::Store(zeros, both_symbols, &sums.zeros[part / 2]);
}

/// By pilot symbol, over all antennas: the power on the first group's pilots, and between them.
struct SymbolPowers {
  std::array<float, kMaxPilotSymbols> pilots{};
  std::array<float, kMaxPilotSymbols> between{};
};

/// Reads the pattern's symbol `index` as the early one, and the next as the late one. The last may be both.
HWY_NOINLINE HWY_FLATTEN void read_two(const PuschPdu& pdu, const PuschSamples& samples,
                                       const PilotPattern& pattern, int index, Iq* rows,
                                       std::span<PilotReadings> groups, SymbolPowers& powers) {
  const SymbolPair symbols = {pattern.symbols[index],
                              pattern.symbols[std::min(index + 1, pattern.count - 1)]};
  const int prbs = pdu.rb_size;
  const int antennas = samples.antennas();
  SentPilots sent(pdu, symbols);
  std::array<Sums, 2> sums;
  for (int first = 0; first < prbs; first += kChunkPrbs) {
    const int own = std::min(kChunkPrbs, prbs - first);
    for (int at = 0; at < 2; ++at)
      samples.read(symbols[at] * prbs + first, own, 0, rows + at * kChunkRow, 2 * kChunkRow);
    const std::int32_t* chunk = sent.chunk(first * kPilotsPerPrb, own * kPilotsPerPrb);
    for (std::size_t group = 0; group < groups.size(); ++group) {
      for (int part = 0; part < 4 * antennas; part += kFloatLanes) {
        read_part(rows + part / 4 * 2 * kChunkRow + group, chunk, first * kPilotsPerPrb, own * kPilotsPerPrb,
                  part, groups[group], sums[group]);
      }
    }
  }
  const int count = prbs * kPilotsPerPrb;
  const float share = 0.5F / count;
  const float scale = SentPilots::scale(pdu);
  for (std::size_t group = 0; group < groups.size(); ++group) {
    PilotReadings& out = groups[group];
    out.count = count;
    out.antennas = antennas;
    out.scale = scale;
    out.ramp = 0;
    out.mean_power = out.empty_noise = out.empty_peak = {};
    for (int part = 0; part < 4 * antennas; part += kFloatLanes) {
      const FloatVector energy = get(sums[group].energy, part);
      const FloatVector empty = get(sums[group].empty, part);
      put(energy + parts_swapped(energy), sums[group].energy, part);
      put(empty + symbols_swapped(empty), sums[group].empty, part);
      HWY_UNROLL(10)
      for (int past = 0; past < PilotReadings::kZerosAfter; ++past)
        put(all(0.0F), out.pilots[count + past], part);
    }
    std::array<float, 2> all_pilots{};
    std::array<float, 2> all_between{};
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      if (antenna == antennas) break;
      const float* energy = &sums[group].energy.lanes[4 * antenna];
      const float* empty = &sums[group].empty.lanes[4 * antenna];
      out.mean_power[antenna] = (energy[0] + energy[2]) * (scale * scale * share);
      out.empty_noise[antenna] = (empty[0] + empty[1]) * share;
      out.empty_peak[antenna] = sums[group].empty_peak.lanes[4 * antenna];
      out.zeros[antenna] =
          static_cast<int>(sums[group].zeros[2 * antenna] + sums[group].zeros[2 * antenna + 1]);
      all_pilots = {all_pilots[0] + energy[0], all_pilots[1] + energy[2]};
      all_between = {all_between[0] + empty[0], all_between[1] + empty[1]};
    }
    if (group > 0) continue;
    std::ranges::copy(all_pilots, &powers.pilots[index]);
    std::ranges::copy(all_between, &powers.between[index]);
  }
}

/// For three or four symbols, of which `out` has the first two and `rest` the others.
void fold(const PilotPattern& pattern, const PilotReadings& rest, PilotReadings& out) {
  const PilotPattern::Clock clock = pattern.clock();
  // Each symbol's part in the early and the late one.
  FloatVector shares[kMaxPilotSymbols];
  for (int index = 0; index < kMaxPilotSymbols; ++index) {
    const FloatVector time = all(clock.first + pattern.symbols[index] * clock.step);
    shares[index] = hn::MulAdd(time, each_antenna<-1, -1, 1, 1>(), all(1.0F)) *
                    all(index < pattern.count ? 1.0F / pattern.count : 0);
  }
  const float own_share = 2.0F / pattern.count;
  Reading energies;
  for (int part = 0; part < 4 * out.antennas; part += kFloatLanes) {
    FloatVector energy = all(0.0F);
    for (int pilot = 0; pilot < out.count; ++pilot) {
      const FloatVector first = get(out.pilots[pilot], part);
      const FloatVector second = get(rest.pilots[pilot], part);
      const FloatVector value =
          lower_halves(first, first) * shares[0] + upper_halves(first, first) * shares[1] +
          lower_halves(second, second) * shares[2] + upper_halves(second, second) * shares[3];
      energy = hn::MulAdd(value, value, energy);
      put(value, out.pilots[pilot], part);
    }
    put(antenna_sums(energy), energies, part);
    for (int pair = 0; pair < out.count / 2; ++pair)
      put(get(out.empty[pair], part) * all(own_share) + get(rest.empty[pair], part) * all(1 - own_share),
          out.empty[pair], part);
  }
  for (int antenna = 0; antenna < out.antennas; ++antenna) {
    out.mean_power[antenna] = energies.lanes[4 * antenna] * out.scale * out.scale / (2 * out.count);
    out.empty_noise[antenna] = std::lerp(rest.empty_noise[antenna], out.empty_noise[antenna], own_share);
    out.zeros[antenna] = std::min(out.zeros[antenna], rest.zeros[antenna]);
  }
}

/// Sets the noise on an element at most: by how far each reading lies off the line through its neighbours in
/// its comb, or by how the two symbols differ.
void guess_noise(const PilotPattern& pattern, PilotReadings& readings) {
  const int lag = pattern.combs();
  const int inner = readings.count - 2 * lag;
  Reading noise;
  for (int part = 0; part < 4 * readings.antennas; part += kFloatLanes) {
    ComplexVector sums[1];
    autocorrelate(readings, part, std::array{lag}, 1, sums);
    // Small enough to be squared, and with no turn if it is 0.
    const FloatVector scale = all(readings.scale * readings.scale);
    const ComplexVector sum = {hn::MulAdd(antenna_sums(sums[0].re), scale, all(1e-10F)),
                               antenna_sums(sums[0].im) * scale};
    const ComplexVector half_turn = sum * (all(0.5F) / hn::Sqrt(add_power(all(0.0F), sum)));
    const FloatVector sine = half_turn.im * each_antenna<-1, 1, -1, 1>();
    FloatVector off_line = all(0.0F);
    for (const Reading& below : std::span(readings.pilots).first(inner)) {
      const FloatVector low = get(below, part);
      const FloatVector high = get((&below)[2 * lag], part);
      const FloatVector line = hn::MulAdd(parts_swapped(low - high), sine, (low + high) * half_turn.re);
      const FloatVector miss = get((&below)[lag], part) - line;
      off_line = hn::MulAdd(miss, miss, off_line);
    }
    FloatVector apart = all(0.0F);
    for (const Reading& reading : std::span(readings.pilots).first(readings.count)) {
      const FloatVector change = get(reading, part) - symbols_swapped(get(reading, part));
      apart = hn::MulAdd(change, change, apart);
    }
    const FloatVector by_band = antenna_sums(off_line) / all(3 * inner * pattern.independent());
    const FloatVector by_time = antenna_sums(apart) / all(4.0F * readings.count);
    put((pattern.count == 1 ? by_band : hn::Min(by_band, by_time)) * scale * all(pattern.gain), noise, part);
  }
  for (int antenna = 0; antenna < readings.antennas; ++antenna)
    readings.empty_noise[antenna] = noise.lanes[4 * antenna];
}

/// Those that hold nothing, or only noise while another stands far above it. A fade seldom falls that far
/// within a slot. Each power is a sum of so many `samples`.
SymbolMask silent_symbols(const PilotPattern& pattern, const SymbolPowers& powers, float per_sample,
                          int samples) {
  const float loudest = std::ranges::max(powers.pilots) * per_sample;
  if (2 * std::min(powers.pilots[0], powers.pilots[1]) * per_sample > loudest && pattern.count == 2) return 0;
  const float noise = std::ranges::max(powers.between);
  const float chance = 4 * noise / std::sqrt(static_cast<float>(samples));
  SymbolMask silent = 0;
  for (int index = 0; index < pattern.count && loudest > 0; ++index) {
    const float own = powers.pilots[index] * per_sample;
    const bool is_noise =
        pattern.has_empty ? own <= noise + chance && loudest > noise + 16 * chance : 16 * own < loudest;
    if (is_noise || own == 0) silent |= 1U << pattern.symbols[index];
  }
  return silent;
}

}  // namespace

/// Returns the pattern's symbols that are silent.
SymbolMask read_symbols(const PuschPdu& pdu, const PuschSamples& samples, const PilotPattern& pattern,
                        Iq* rows, std::span<PilotReadings> groups, std::span<PilotReadings> spares) {
  SymbolPowers powers;
  read_two(pdu, samples, pattern, 0, rows, groups, powers);
  if (pattern.count > 2) read_two(pdu, samples, pattern, 2, rows, spares, powers);
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (pattern.count > 2) fold(pattern, spares[group], groups[group]);
    if (!pattern.has_empty) guess_noise(pattern, groups[group]);
  }
  return silent_symbols(pattern, powers, 1 / SentPilots::power(pdu), groups[0].count * groups[0].antennas);
}

/// Multiplies reading n by `exp(j step n)`.
void turn_readings(PilotReadings& readings, float step) {
  const int count = readings.count;
  for_parts(readings.antennas, [&]<int Together>(int part) HWY_ATTR {
    Ramp ramp(step);
    alignas(64) float turns[2 * kFloatLanes];
    // The zeros after the last pilot make up the last few.
    constexpr int kAtOnce = std::min(kFloatLanes, 8);
    for (int first = 0; first < count; first += kAtOnce) {
      if (first % kFloatLanes == 0) store(ramp.next(), turns, kFloatLanes);
      const float* turn = turns + first % kFloatLanes;
      Reading* own = &readings.pilots[first];
      HWY_UNROLL(8)
      for (int pilot = 0; pilot < kAtOnce; ++pilot) {
        const FloatVector cosine = all(turn[pilot]);
        const FloatVector sine = all(turn[kFloatLanes + pilot]) * each_antenna<-1, 1, -1, 1>();
        HWY_UNROLL(2)
        for (int at = part; at < part + Together * kFloatLanes; at += kFloatLanes)
          put(turned(get(own[pilot], at), cosine, sine), own[pilot], at);
      }
    }
  });
}

std::size_t chunk_samples() { return 2 * kMaxAntennas * kChunkRow; }

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(read_symbols);
HWY_EXPORT(turn_readings);
HWY_EXPORT(chunk_samples);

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

void PilotReadings::copy_to(PilotReadings& other) const {
  std::memcpy(&other, this, offsetof(PilotReadings, pilots) + (count + kZerosAfter) * sizeof(Reading));
}

void PilotReadings::take_out(float new_ramp) {
  if (new_ramp != ramp) HWY_DYNAMIC_DISPATCH(turn_readings)(*this, ramp - new_ramp);
  ramp = new_ramp;
}

PilotReader::PilotReader(int layers)
    : samples_(HWY_DYNAMIC_DISPATCH(chunk_samples)()), readings_(layers > 2 ? 4 : 2) {
  prepare_gold_tables();
}

PilotPattern PilotReader::read(const PuschPdu& pdu, const PuschSamples& samples) {
  for (SymbolMask heard = pdu.dmrs_symb_pos;;) {
    const PilotPattern pattern(pdu, heard);
    const SymbolMask silent = HWY_DYNAMIC_DISPATCH(read_symbols)(pdu, samples, pattern, samples_.data(),
                                                                 groups(pattern), spares(pattern));
    if (silent == 0) return pattern;
    heard &= ~silent;
  }
}

}  // namespace ranpool::nr
#endif
