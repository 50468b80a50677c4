#include "nr/modulation/flat_channel.h"

#include <algorithm>
#include <cmath>

#include "nr/modulation/whitening.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/flat_channel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/sent_pilots-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// PilotPattern::gain.
constexpr float kGain = 2;

struct Sums {
  /// Of pilots in one symbol.
  float count;
  /// The mean power between them.
  float empty_noise;
  /// Of the two symbols' mean: its sum, that weighted by the distance above the middle, and its energy.
  Complex sum;
  Complex moment;
  float energy;
  /// Of half their difference.
  Complex change;
  float change_energy;
  /// Of the squares of each pilot's noise energy: on its two empty elements and in that difference.
  float noise_squares;
};

/// `symbols` has room for two.
HWY_INLINE Sums sums_of(const PuschPdu& pdu, const PuschSamples& samples, Iq* symbols) {
  // Of a sum or a difference of two products, to half that of two readings.
  constexpr float kScale = 0.25F / kPilotLevel;
  const int count = pdu.rb_size * kPilotsPerPrb;
  std::array<PilotBits, 2> bits;
  SymbolMask left = pdu.dmrs_symb_pos;
  for (int at = 0; at < 2; ++at, left &= left - 1) {
    samples.read(std::countr_zero(left) * pdu.rb_size, pdu.rb_size, 0, symbols + 2 * count * at, 0);
    bits[at].generate(pdu, std::countr_zero(left), pdu.rb_start, pdu.rb_size);
  }
  FloatVector position = hn::ConvertTo(Floats(), lane_numbers()) + all(0.5F * (1 - count));
  ComplexVector sum = all(Complex());
  ComplexVector moment = sum;
  ComplexVector change = sum;
  // Of the mean and of the difference, and then of the empty elements and the noise's squares.
  ComplexVector energies = sum;
  ComplexVector noises = sum;
  for (int at = 0; at < count; at += kFloatLanes, position += all(float{kFloatLanes})) {
    const auto inside = hn::FirstN(Pairs(), std::min(count - at, kFloatLanes));
    ComplexVector readings[2];
    FloatVector between[2];
    HWY_UNROLL(2)
    for (int symbol = 0; symbol < 2; ++symbol) {
      const Iq* first = symbols + 2 * (count * symbol + at);
      const PairVector low = load_pairs(first);
      const PairVector high = load_pairs(first + kFloatLanes);
      const PairVector even = hn::IfThenElseZero(inside, hn::ConcatEven(Pairs(), high, low));
      const PairVector sent = sent_pilots(bits[symbol], at);
      readings[symbol] = {product(even, sent), product(even, turned_forth(sent))};
      between[symbol] = power_of(hn::IfThenElseZero(inside, hn::ConcatOdd(Pairs(), high, low)));
    }
    const ComplexVector both = readings[1] + readings[0];
    const ComplexVector apart = readings[1] - readings[0];
    const FloatVector apart_power = add_power(all(0.0F), apart);
    const FloatVector empty = between[0] + between[1];
    const FloatVector noise = hn::MulAdd(apart_power, all(2 * kGain * kScale * kScale), empty);
    sum = sum + both;
    moment = add_product(moment, both, position);
    change = change + apart;
    energies = {add_power(energies.re, both), energies.im + apart_power};
    noises = {noises.re + empty, hn::MulAdd(noise, noise, noises.im)};
  }
  const Complex energy = total(energies) * (kScale * kScale);
  const Complex noise = total(noises);
  return {static_cast<float>(count),
          noise.real() / (2 * count),
          total(sum) * kScale,
          total(moment) * kScale,
          energy.real(),
          total(change) * kScale,
          energy.imag(),
          noise.imag()};
}

/// The noise on an element, if the two symbols disagree by no more than the empty subcarriers explain. Then
/// their difference measures it too. A jammer or a spur makes it uneven, which shows in its squares.
std::optional<float> noise_if_still(const Sums& sums, float quantisation) {
  const float count = sums.count;
  const float least = least_noise((sums.energy + sums.change_energy) / count, quantisation);
  const float by_change = 2 * kGain * sums.change_energy / count;
  if (by_change > (sums.empty_noise + least) * (1 + 4.3F / std::sqrt(count) + 8 / count)) return std::nullopt;
  const float noise = (2 * sums.empty_noise + by_change) / 3;
  // The sum of three samples of even noise has a mean square of 12 times its power's square.
  const float even = 12 * (noise + least) * (noise + least) * count;
  if (sums.noise_squares > even * (1.02F + 1.5F / std::sqrt(count))) return std::nullopt;
  return std::max(noise, least);
}

/// Whether `noise` alone explains how the readings differ from their mean: in scatter, in slope across the
/// band, and from one symbol to the other.
bool looks_flat(const Sums& sums, float noise) {
  const float count = sums.count;
  const float mean_noise = noise / (2 * kGain);
  const float scatter = (sums.energy - power(sums.sum) / count) / (count - 1);
  const float squared_distances = count * (count * count - 1) / 12;
  // In a narrow, weak block even half a microsecond of delay hardly stands out, so less evidence must do.
  const float slope_of_a_delay = 0.04F * squared_distances * sums.energy / (count * mean_noise);
  const float slope_limit = std::min(6.0F, 1.4F + slope_of_a_delay / 12);
  return scatter <= mean_noise * (1 + 3.5F / std::sqrt(count) + 3 / count) &&
         power(sums.moment) <= slope_limit * mean_noise * squared_distances &&
         power(sums.change) <= 5 * mean_noise * count;
}

}  // namespace

std::optional<FlatChannel> flat_channel_of(const PuschPdu& pdu, const PuschSamples& samples, Iq* symbols) {
  const Sums sums = sums_of(pdu, samples, symbols);
  const std::optional<float> noise = noise_if_still(sums, samples.quantisation());
  if (!noise || !looks_flat(sums, *noise)) return std::nullopt;
  return FlatChannel{sums.sum / sums.count, *noise};
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(flat_channel_of);

std::optional<FlatChannel> FlatFinder::find(const PuschPdu& pdu, const PuschSamples& samples) {
  if (samples.antennas() > 1 || pdu.has_data_beside_pilots() || pdu.transform_precoding ||
      std::popcount(pdu.dmrs_symb_pos) != 2)
    return std::nullopt;
  return HWY_DYNAMIC_DISPATCH(flat_channel_of)(pdu, samples, symbols_.data());
}

}  // namespace ranpool::nr
#endif
