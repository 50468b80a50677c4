#include "nr/modulation/residue.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/residue.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

HWY_INLINE ComplexVector load_at_pilots(const float* re, std::size_t stride) {
  const ComplexVector low = load(re, stride);
  const ComplexVector high = load(re + kFloatLanes, stride);
  return {hn::ConcatEven(Floats(), high.re, low.re), hn::ConcatEven(Floats(), high.im, low.im)};
}

float beside_zeros(const float* power, int count, int combs) {
  const FloatVector zero = all(0.0F);
  FloatVector most = zero;
  for (int at = 0; at < count - combs; at += kFloatLanes) {
    const auto with = [&](int above) HWY_ATTR {
      return hn::FirstN(Floats(), std::clamp(count - above - at, 0, kFloatLanes));
    };
    const FloatVector own = hn::Load(Floats(), power + at);
    const FloatVector next = hn::LoadU(Floats(), power + at + combs);
    most = hn::Max(most, hn::IfThenElseZero(hn::And(with(combs), hn::Min(own, next) == zero), own + next));
    FloatVector window = own;
    for (int pilot = 1; pilot < kPilotsPerPrb; ++pilot) window += hn::LoadU(Floats(), power + at + pilot);
    most = hn::IfThenElse(hn::And(with(kPilotsPerPrb - 1), window == zero), all(INFINITY), most);
  }
  return hn::GetLane(hn::MaxOfLanes(Floats(), most));
}

/// Sums over the strip's data. Noise is whitened to PilotPattern::gain.
struct Agreement {
  struct Symbol {
    /// What remains of an antenna's samples beyond what the others foretell, scaled to the noise if they
    /// agree.
    FloatVector surprise[kMaxAntennas];
    /// What remains of all antennas' samples beyond their combination.
    FloatVector left;
  };
  Symbol memory[kGridSymbols - 1];
  int symbol_count;
  /// The correlation of an antenna's matched samples with the others', and what that should be.
  FloatVector correlation[kMaxAntennas];
  FloatVector expected[kMaxAntennas];

  std::span<const Symbol> symbols() const { return std::span(memory).first(symbol_count); }
};

/// The four antennas' channel on one vector of elements, with what follows from it alone.
struct Paths {
  ComplexVector channel[kMaxAntennas];
  /// One over the gain of all.
  FloatVector share;
  /// That gain over the other three's, and an antenna's own times theirs.
  FloatVector leverage[kMaxAntennas];
  FloatVector expected[kMaxAntennas];

  HWY_INLINE void weigh() {
    const FloatVector tiny = all(1e-6F);
    FloatVector gain[kMaxAntennas];
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna)
      gain[antenna] = add_power(all(0.0F), channel[antenna]);
    const FloatVector pairs[] = {gain[0] + gain[1] + tiny, gain[2] + gain[3] + tiny};
    share = all(1.0F) / (pairs[0] + pairs[1]);
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      // Added up afresh, since a difference would drown them beside a strong antenna.
      const FloatVector others = gain[antenna ^ 1] + pairs[1 - antenna / 2];
      leverage[antenna] = (pairs[0] + pairs[1]) * hn::ApproximateReciprocal(others);
      expected[antenna] = gain[antenna] * others;
    }
  }
};

/// To `sums`, for one vector of `count` subcarriers, `at` into the strip.
template <bool Drifts>
HWY_FLATTEN void add_agreement(const Track& track, const GridStrip& strip, int at, int count,
                               Agreement& HWY_RESTRICT sums) {
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const auto inside = hn::FirstN(Floats(), count);
  const auto within = [inside](ComplexVector value) HWY_ATTR {
    return ComplexVector{hn::IfThenElseZero(inside, value.re), hn::IfThenElseZero(inside, value.im)};
  };
  const int subcarrier = strip.first_subcarrier + at;
  ComplexVector mean[kMaxAntennas];
  ComplexVector drift[kMaxAntennas];
  FloatVector scale[kMaxAntennas];
  FloatVector agreed[kMaxAntennas];
  FloatVector expected[kMaxAntennas];
  Paths paths;
  HWY_UNROLL(4)
  for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
    const float* own = track.channel(antenna) + subcarrier;
    const FloatVector root = hn::IfThenElseZero(
        inside,
        track.is_weighted ? hn::Sqrt(hn::LoadU(Floats(), track.weights(antenna) + subcarrier)) : all(1.0F));
    paths.channel[antenna] = mean[antenna] = within(load(own, plane)) * root;
    if constexpr (Drifts) drift[antenna] = within(load(own + 2 * plane, plane)) * root;
    scale[antenna] = root * all(track.whitening[antenna]);
    agreed[antenna] = sums.correlation[antenna];
    expected[antenna] = sums.expected[antenna];
  }
  if constexpr (!Drifts) paths.weigh();
  Agreement::Symbol* own = sums.memory;
  for (SymbolMask symbols = strip.symbols; symbols != 0; symbols &= symbols - 1, ++own) {
    const int symbol = std::countr_zero(symbols);
    const Iq* first = strip.samples + symbol * strip.symbol_stride + at;
    ComplexVector sample[kMaxAntennas];
    ComplexVector matched[kMaxAntennas];
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      if constexpr (Drifts)
        paths.channel[antenna] = add_product(mean[antenna], drift[antenna], all(track.time[symbol]));
      sample[antenna] = widen(load_pairs(first + antenna * strip.antenna_stride)) * scale[antenna];
      matched[antenna] = correlation(sample[antenna], paths.channel[antenna]);
    }
    if constexpr (Drifts) paths.weigh();
    const ComplexVector pairs[] = {matched[0] + matched[1], matched[2] + matched[3]};
    const ComplexVector less_sent = (pairs[0] + pairs[1]) * hn::Neg(paths.share);
    FloatVector left = own->left;
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      const ComplexVector others = matched[antenna ^ 1] + pairs[1 - antenna / 2];
      const FloatVector own_left =
          add_power(all(0.0F), add_product(sample[antenna], paths.channel[antenna], less_sent));
      left += own_left;
      own->surprise[antenna] = hn::MulAdd(own_left, paths.leverage[antenna], own->surprise[antenna]);
      agreed[antenna] = hn::MulAdd(matched[antenna].re, others.re,
                                   hn::MulAdd(matched[antenna].im, others.im, agreed[antenna]));
      expected[antenna] += paths.expected[antenna];
    }
    own->left = left;
  }
  HWY_UNROLL(4)
  for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
    sums.correlation[antenna] = agreed[antenna];
    sums.expected[antenna] = expected[antenna];
  }
}

template <bool OneLayer, bool Drifts>
HWY_FLATTEN void write_residue(const PilotPattern& pattern, const PilotReadings* groups, const Track& track,
                               int antenna, const Tracker::Result& fit, PilotResidue& HWY_RESTRICT out) {
  const PilotReadings& readings = groups[0];
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const float* channel = track.channel(antenna);
  const std::size_t layer_stride = track.channel(antenna, 1) - channel;
  const int count = readings.count;
  const int layers = OneLayer ? 1 : pattern.layers;
  const bool has_empty = pattern.has_empty;
  const float unwhitening = 1 / track.whitening[antenna];
  const ComplexVector less_turn = all(-fit.half_turn * unwhitening);
  // A filter takes in some of the noise too, and most of it where layers share their pilots.
  const float noise_left = std::max(1 - fit.unknown_share, layers == 1 ? 0.5F : 0.1F);
  const FloatVector scale = all(pattern.gain / (2 * pattern.independent() * noise_left));
  const bool ramps = fit.ramp != 0;
  Ramp ramp = ramps ? Ramp(-fit.ramp) : Ramp();
  FloatVector fitted = all(0.0F);
  FloatVector sum = fitted;
  FloatVector peak = fitted;
  FloatVector least_power = all(INFINITY);
  alignas(64) float both[PilotReadings::kStride];
  for (int at = 0; at < count; at += kFloatLanes) {
    const auto inside = hn::FirstN(Floats(), std::min(count - at, kFloatLanes));
    const ComplexVector back = ramps ? ramp.next() : all(Complex());
    FloatVector power = all(0.0F);
    const auto level_in = [&](int group) HWY_ATTR {
      // Past the last pilot it is 0, as the readings are.
      const auto at_pilots = [&](const float* first) HWY_ATTR {
        first += 2 * group * layer_stride + 2 * at + group;
        ComplexVector own = load_at_pilots(first, plane);
        if (!OneLayer)
          own = add_product(own, load_at_pilots(first + layer_stride, plane),
                            hn::OddEven(all(-1.0F), all(1.0F)));
        own = {hn::IfThenElseZero(inside, own.re), hn::IfThenElseZero(inside, own.im)};
        fitted = add_power(fitted, own);
        return ramps ? own * back : own;
      };
      const ComplexVector mean = at_pilots(channel);
      const ComplexVector drift = Drifts ? at_pilots(channel + 2 * plane) : mean;
      const ComplexVector early = load(groups[group].symbol(0) + at, PilotReadings::kStride);
      const ComplexVector late = load(groups[group].symbol(1) + at, PilotReadings::kStride);
      power += add_power(add_power(all(0.0F), early), late) * all(layers > 2 ? 0.25F : 0.5F);
      const ComplexVector early_left = add_correlation(early, Drifts ? mean - drift : mean, less_turn);
      const ComplexVector late_left = add_product(late, Drifts ? mean + drift : mean, less_turn);
      return add_power(add_power(all(0.0F), early_left), late_left) * scale;
    };
    const FloatVector level = level_in(0);
    FloatVector above = has_empty ? hn::Load(Floats(), &readings.empty[at]) : level;
    if (layers > 2) above = level_in(1);
    hn::Store(level, Floats(), &out.left[at]);
    hn::Store(above, Floats(), &out.above[at]);
    hn::Store(power, Floats(), &out.power[at]);
    hn::Store(level + above, Floats(), both + at);
    sum += level + above;
    peak = hn::Max(peak, hn::Max(level, above));
    least_power = hn::IfThenElse(inside, hn::Min(least_power, power), least_power);
  }
  out.mean_power = (groups[0].mean_power() + groups[pattern.groups() - 1].mean_power()) / 2;
  out.fitted_energy = 2 * total(fitted);
  out.sum = total(sum);
  out.peak = hn::GetLane(hn::MaxOfLanes(Floats(), peak));
  out.least_power = hn::GetLane(hn::MinOfLanes(Floats(), least_power));
  out.beside_zeros =
      out.least_power > 0 ? 0 : beside_zeros(out.power.data(), readings.count, pattern.combs());

  FloatVector most = all(0.0F);
  const int starts = readings.count - kPilotsPerPrb + 1;
  for (int at = 0; at < starts && starts > 1; at += kFloatLanes) {
    FloatVector window = all(0.0F);
    for (int pilot = 0; pilot < kPilotsPerPrb; ++pilot) window += hn::LoadU(Floats(), both + at + pilot);
    most =
        hn::Max(most, hn::IfThenElseZero(hn::FirstN(Floats(), std::min(starts - at, kFloatLanes)), window));
  }
  out.most_in_a_prb = hn::GetLane(hn::MaxOfLanes(Floats(), most));
}

}  // namespace

void residue_of(const PilotPattern& pattern, const PilotReadings* groups, const Track& track, int antenna,
                const Tracker::Result& fit, PilotResidue& out) {
  static constexpr std::array kKernels = {write_residue<false, false>, write_residue<false, true>,
                                          write_residue<true, false>, write_residue<true, true>};
  kKernels[(pattern.layers == 1 ? 2 : 0) + (track.drifts ? 1 : 0)](pattern, groups, track, antenna, fit, out);
}

int false_antenna_of(const PilotPattern& pattern, const Track& track, const GridStrip& strip) {
  // Beyond two vectors, one that is not full is not worth its time.
  const int count = std::min(strip.subcarriers, 2 * kMaxFloatLanes);
  Agreement sums{.symbol_count = std::popcount(strip.symbols)};
  const auto add = track.drifts ? add_agreement<true> : add_agreement<false>;
  for (int at = 0; at < count; at += kFloatLanes)
    add(track, strip, at, std::min(count - at, kFloatLanes), sums);
  const auto over_symbols = [&](auto pick) HWY_ATTR {
    FloatVector sum = all(0.0F);
    for (const Agreement::Symbol& symbol : sums.symbols()) sum += *pick(symbol);
    return total(sum) / sums.symbol_count;
  };
  PerAntenna surprise{};
  for (int antenna = 0; antenna < kMaxAntennas; ++antenna)
    surprise[antenna] = over_symbols([=](const auto& symbol) { return &symbol.surprise[antenna]; });
  const int worst = std::ranges::max_element(surprise) - surprise.begin();
  const auto spare = static_cast<float>(count_used(track.whitening) - 2);
  const float left = over_symbols([](const auto& symbol) { return &symbol.left; });
  const float others = std::max((left - surprise[worst]) / spare, count * pattern.gain / 2);
  if (surprise[worst] <= 1.15F * others) return -1;

  // With this much more noise than it is taken to have, three antennas are better than four.
  constexpr float kNoisy = 2.1F;
  if (surprise[worst] > kNoisy * others) return worst;

  // The others must bear each other out, which those that hear nothing cannot.
  const auto among_others = [&](const FloatVector* each) HWY_ATTR {
    return total((each[worst ^ 1] + each[worst ^ 2]) + (each[worst ^ 3] - each[worst]));
  };
  const float expected = std::max(among_others(sums.expected), 0.0F);
  if (among_others(sums.correlation) <= 0.3F * expected + 4 * std::sqrt(expected)) return -1;

  if (total(sums.correlation[worst]) < 0.4F * total(sums.expected[worst])) return worst;
  // A code block may lie in a few symbols.
  const float burst = 2.3F + 4 / std::sqrt(static_cast<float>(count));
  for (const Agreement::Symbol& symbol : sums.symbols()) {
    const float own = total(symbol.surprise[worst]);
    if (own > burst * others && own > burst * (total(symbol.left) - own) / spare) return worst;
  }
  return -1;
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(residue_of);
HWY_EXPORT(false_antenna_of);

void find_residue(const PilotPattern& pattern, const PilotReadings* groups, const Track& track, int antenna,
                  const Tracker::Result& fit, PilotResidue& out) {
  HWY_DYNAMIC_DISPATCH(residue_of)(pattern, groups, track, antenna, fit, out);
}

int find_false_antenna(const PilotPattern& pattern, const Track& track, const GridStrip& strip) {
  if (count_used(track.whitening) < 3 || pattern.layers > 1 || strip.symbols == 0) return -1;
  return HWY_DYNAMIC_DISPATCH(false_antenna_of)(pattern, track, strip);
}

}  // namespace ranpool::nr
#endif
