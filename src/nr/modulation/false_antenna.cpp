#include "nr/modulation/false_antenna.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/false_antenna.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// The middle subcarriers of the symbols without pilots, each at its place among the 14.
struct Strip {
  /// Enough to tell a false antenna at the least SNR of any MCS.
  static constexpr int kPrbs = 3;
  static constexpr std::size_t kAntennaStride = round_up(grid_elements(kPrbs), kPadding) + kPadding;

  Strip(const PuschPdu& pdu, const PuschSamples& samples) : symbols(pdu.symbols() & ~pdu.dmrs_symb_pos) {
    const int prbs = std::min(pdu.rb_size, kPrbs);
    const int first = (pdu.rb_size - prbs) / 2;
    first_subcarrier = first * kSubcarriersPerPrb;
    subcarriers = prbs * kSubcarriersPerPrb;
    if (prbs == pdu.rb_size) {
      const int start = pdu.start_symbol_index;
      samples.read(start * prbs, pdu.nr_of_symbols * prbs, 0, &values[start * subcarriers], kAntennaStride);
      return;
    }
    for (SymbolMask left = symbols; left != 0; left &= left - 1) {
      const int symbol = std::countr_zero(left);
      samples.read(symbol * pdu.rb_size + first, prbs, 0, &values[symbol * subcarriers], kAntennaStride);
    }
  }

  SymbolMask symbols;
  int first_subcarrier;
  int subcarriers;
  alignas(64) std::array<Iq, kMaxAntennas * kAntennaStride> values;
};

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
HWY_FLATTEN void add_agreement(const Track& track, const Strip& strip, int at, int count,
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
    const Iq* first = &strip.values[symbol * strip.subcarriers] + at;
    ComplexVector sample[kMaxAntennas];
    ComplexVector matched[kMaxAntennas];
    HWY_UNROLL(4)
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      if constexpr (Drifts)
        paths.channel[antenna] = add_product(mean[antenna], drift[antenna], all(track.time[symbol]));
      sample[antenna] = widen(load_pairs(first + antenna * Strip::kAntennaStride)) * scale[antenna];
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

}  // namespace

int false_antenna_of(const PuschPdu& pdu, const PuschSamples& samples, const PilotPattern& pattern,
                     const Track& track) {
  const Strip strip(pdu, samples);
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

HWY_EXPORT(false_antenna_of);

int find_false_antenna(const PuschPdu& pdu, const PuschSamples& samples, const PilotPattern& pattern,
                       const Track& track) {
  if (count_used(track.whitening) < 3 || pattern.layers > 1 || pdu.symbols() == pdu.dmrs_symb_pos) return -1;
  return HWY_DYNAMIC_DISPATCH(false_antenna_of)(pdu, samples, pattern, track);
}

}  // namespace ranpool::nr
#endif
