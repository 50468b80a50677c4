#include "nr/modulation/spin.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/spin.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/readings-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// So many neighbours of a comb are added up first, which no delay within the prefix cancels.
constexpr int kNeighbours = 3;
/// The pairs of pilot symbols, two to a vector, as `correlate` has them.
constexpr std::array<std::array<int, 2>, 8> kPairs = {
    {{0, 1}, {1, 0}, {2, 3}, {3, 2}, {0, 2}, {1, 3}, {0, 3}, {1, 2}}};

/// Over the band and the antennas, each of which counts alike, so that a loud jammer at one cannot decide.
struct Correlations {
  /// Of kPairs: the second's readings times the conjugates of the first's.
  std::array<Complex, kPairs.size()> of_pair{};
  float energy = 0;
  /// Products in each.
  float count = 0;
};

HWY_INLINE void correlate(const PilotPattern& pattern, const PilotReadings& first, const PilotReadings& rest,
                          Correlations& out) {
  const int lag = pattern.combs();
  std::array<Reading, 4> along;
  std::array<Reading, 4> across;
  Reading energies;
  for (int part = 0; part < 4 * first.antennas; part += kFloatLanes) {
    FloatVector energy = all(0.0F);
    FloatVector sums[4][2] = {{energy, energy}, {energy, energy}, {energy, energy}, {energy, energy}};
    // With three symbols, the last is there twice.
    const FloatVector counted = pattern.count == 4 ? all(1.0F) : each_antenna<1, 1, 0, 0>();
    for (int start = 0; start < first.count; start += kNeighbours * lag) {
      for (int at = start; at < start + lag; ++at) {
        const auto sum_of = [&](const PilotReadings& own) HWY_ATTR {
          return get(own.pilots[at], part) + get(own.pilots[at + lag], part) +
                 get(own.pilots[at + 2 * lag], part);
        };
        const FloatVector a = sum_of(first);
        const FloatVector b = sum_of(rest) * counted;
        const FloatVector factors[4][2] = {
            {a, symbols_swapped(a)}, {b, symbols_swapped(b)}, {a, b}, {a, symbols_swapped(b)}};
        HWY_UNROLL(4)
        for (int pair = 0; pair < 4; ++pair) {
          sums[pair][0] = hn::MulAdd(factors[pair][0], factors[pair][1], sums[pair][0]);
          sums[pair][1] = hn::MulAdd(factors[pair][0], parts_swapped(factors[pair][1]), sums[pair][1]);
        }
        energy = hn::MulAdd(a, a, hn::MulAdd(b, b, energy));
      }
    }
    for (int pair = 0; pair < 4; ++pair) {
      put(sums[pair][0], along[pair], part);
      put(sums[pair][1], across[pair], part);
    }
    put(antenna_sums(energy), energies, part);
  }
  for (int antenna = 0; antenna < first.antennas; ++antenna) {
    if (energies.lanes[4 * antenna] == 0) continue;
    const float weight = 1 / energies.lanes[4 * antenna];
    for (std::size_t pair = 0; pair < kPairs.size(); ++pair) {
      const Complex same = along[pair / 2].at(antenna, pair % 2);
      const Complex other = across[pair / 2].at(antenna, pair % 2);
      out.of_pair[pair] += weight * Complex(same.real() + same.imag(), other.real() - other.imag());
    }
    out.energy += 1;
    out.count += static_cast<float>(first.count) / kNeighbours;
  }
}

/// The correlation of two symbols that are so many apart.
struct Lag {
  float symbols;
  Complex correlation;
  /// The product of their times, by PilotPattern::clock.
  float both_times;
};

/// How well each of these spins explains the lags.
HWY_INLINE FloatVector agreement(std::span<const Lag> lags, FloatVector spins) {
  FloatVector sum = all(0.0F);
  for (const auto& [symbols, correlation, both_times] : lags) {
    const ComplexVector turn = turns_of(spins * all(symbols));
    sum = hn::MulAdd(turn.re, all(correlation.real()), hn::MulAdd(turn.im, all(correlation.imag()), sum));
  }
  return sum;
}

HWY_INLINE float likeliest_spin(const PilotPattern& pattern, const Correlations& found) {
  boost::container::static_vector<Lag, 6> memory;
  const PilotPattern::Clock clock = pattern.clock();
  const auto time_of = [&](int index) {
    return clock.first + static_cast<float>(pattern.symbols[index]) * clock.step;
  };
  bool is_slow = true;
  for (std::size_t pair = 0; pair < kPairs.size(); ++pair) {
    const auto [early, late] = kPairs[pair];
    if (late < early || late >= pattern.count) continue;
    const Complex correlation = found.of_pair[pair];
    memory.push_back({static_cast<float>(pattern.symbols[late] - pattern.symbols[early]), correlation,
                      time_of(early) * time_of(late)});
    // Within 0.3 radians, a straight line misses the arc by less than 256QAM can tell.
    is_slow &= correlation.real() > 3.2F * std::abs(correlation.imag());
  }
  if (is_slow) return 0;
  const std::span<const Lag> lags(memory.data(), memory.size());

  // Half a circle between neighbours, beyond which a slower spin explains them nearly as well.
  const auto symbols = static_cast<float>(pattern.count);
  const float most = std::numbers::pi_v<float> * (symbols - 1) /
                     static_cast<float>(pattern.symbols[pattern.count - 1] - pattern.symbols[0]);
  constexpr int kSteps = 32;
  constexpr int kStill = kSteps / 2;
  const float step = 2 * most / kSteps;
  alignas(64) std::array<float, kSteps> scores;
  for (int at = 0; at < kSteps; at += kFloatLanes) {
    const FloatVector index = hn::ConvertTo(Floats(), lane_numbers()) + all(1.0F * at - kStill);
    hn::Store(agreement(lags, index * all(step)), Floats(), &scores[at]);
  }
  const int best = static_cast<int>(std::ranges::max_element(scores) - scores.begin());
  float spin = static_cast<float>(best - kStill) * step;
  // One step of Newton's. The tracker takes what is left.
  float slope = 0;
  float bend = 1e-20F;
  for (const auto& [apart, correlation, both_times] : lags) {
    const Complex left = times(correlation, turn_of(-spin * apart));
    slope += apart * left.imag();
    bend += apart * apart * left.real();
  }
  spin += std::clamp(slope / bend, -step, step);

  // Each in units of what that spin leaves unexplained in one product, which has any fading too.
  const float score = hn::GetLane(agreement(lags, all(spin)));
  const float noise =
      std::max((found.energy - (found.energy + 2 * score) / symbols) / ((symbols - 1) * found.count), 1e-9F);
  // A fade turns too, so it must do better than a straight line through the symbols as they are.
  float lead = 0;
  for (const auto& [apart, correlation, both_times] : lags)
    lead += (1 + both_times) * (times(correlation, turn_of(-spin * apart)) - correlation).real();
  const float gain = 2 * std::min(lead, score - scores[kStill]) / (symbols * noise);
  const float snr = 2 * score / ((symbols - 1) * found.count * noise);
  constexpr float kEvidence = 4;
  return score > 0 && gain > kEvidence * (1 + 1 / snr) ? spin : 0;
}

/// Turns its two symbols back, each by `spin` times its number.
HWY_INLINE void turn_back(PilotReadings& readings, float spin, int early, int late) {
  const FloatVector symbols =
      all(1.0F * early) * each_antenna<1, 1, 0, 0>() + all(1.0F * late) * each_antenna<0, 0, 1, 1>();
  const ComplexVector turn = turns_of(symbols * all(-spin));
  const FloatVector sine = turn.im * each_antenna<-1, 1, -1, 1>();
  for (int part = 0; part < 4 * readings.antennas; part += kFloatLanes) {
    for (Reading& reading : std::span(readings.pilots).first(readings.count))
      put(turned(get(reading, part), turn.re, sine), reading, part);
  }
}

}  // namespace

float find_and_take_out(const PilotPattern& pattern, std::span<PilotReadings> first,
                        std::span<PilotReadings> rest) {
  Correlations found;
  for (std::size_t group = 0; group < first.size(); ++group)
    correlate(pattern, first[group], rest[group], found);
  const float spin = found.count > 0 ? likeliest_spin(pattern, found) : 0;
  for (std::size_t group = 0; group < first.size() && spin != 0; ++group) {
    turn_back(first[group], spin, pattern.symbols[0], pattern.symbols[1]);
    turn_back(rest[group], spin, pattern.symbols[2], pattern.symbols[pattern.count - 1]);
  }
  return spin;
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(find_and_take_out);

float take_out_spin(const PilotPattern& pattern, std::span<PilotReadings> first,
                    std::span<PilotReadings> rest) {
  return HWY_DYNAMIC_DISPATCH(find_and_take_out)(pattern, first, rest);
}

}  // namespace ranpool::nr
#endif
