#include "nr/modulation/channel_fit.h"

#include <algorithm>
#include <cmath>

#include "nr/coding/arithmetic.h"

namespace ranpool::nr {
namespace {

/// What a fitted complex parameter must explain to be worth its place, in readings' noise powers. Mallows'
/// rule says 2. The ramp is tuned on the same readings, and the noise is only an estimate, so ask for more.
constexpr float kParameterPrice = 2.5F;

/// The sum of squared distances from the middle of `count` readings.
constexpr float spread(float count) { return count * (count * count - 1) / 12; }

/// Without the care for infinities that makes std::complex's product slow.
Complex times(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

float power(Complex value) { return value.real() * value.real() + value.imag() * value.imag(); }

/// Radians from one reading to the next. Neighbours give a rough answer that is never ambiguous, and ever
/// longer sums of them refine it.
float find_ramp(const PilotReadings& readings) {
  std::array<Complex, PilotReadings::kCapacity / 2> sums;
  float ramp = 0;
  const auto refine = [&](int length, int count, const auto& value) {
    Complex correlation;
    for (int at = 0; at + 1 < count; ++at) correlation += times(value(at + 1), std::conj(value(at)));
    ramp += std::arg(times(correlation, std::polar(1.0F, -ramp * length))) / length;
    const Complex back = std::polar(1.0F, -ramp * length);
    for (int at = 0; at < count / 2; ++at) sums[at] = value(2 * at) + times(value(2 * at + 1), back);
  };
  refine(1, readings.count, [&](int at) { return readings.at(at); });
  for (int length = 2; 2 * length <= readings.count; length *= 2) {
    refine(length, readings.count / length, [&](int at) { return sums[at]; });
  }
  return ramp;
}

/// `exp(j step n)`, a PRB of `PerPrb` values at a time, so that rounding errors do not pile up.
template <int PerPrb>
class Rotation {
 public:
  explicit Rotation(float step) : per_prb_(std::polar(1.0, static_cast<double>(step) * PerPrb)) {
    const Complex one = std::polar(1.0F, step);
    within_[0] = 1;
    for (int at = 1; at < PerPrb; ++at) within_[at] = times(within_[at - 1], one);
  }
  Complex within(int at) const { return within_[at]; }
  Complex start() const { return Complex(start_); }
  void next_prb() { start_ *= per_prb_; }

 private:
  std::array<Complex, PerPrb> within_;
  std::complex<double> per_prb_;
  std::complex<double> start_ = 1;
};

struct Line {
  Complex mean;
  Complex slope;
  float middle = 0;
  /// The readings' energy that it accounts for.
  float explained = 0;
};

/// Running sums over the readings with the ramp taken out, from which any piece's line follows at once.
class Pieces {
 public:
  Pieces(const PilotReadings& readings, float ramp) : prbs_(readings.count / kPilotsPerPrb) {
    Rotation<kPilotsPerPrb> rotation(-ramp);
    for (int prb = 0; prb < prbs_; ++prb, rotation.next_prb()) {
      Complex sum;
      Complex moment;
      for (int at = 0; at < kPilotsPerPrb; ++at) {
        const Complex reading = times(readings.at(prb * kPilotsPerPrb + at), rotation.within(at));
        sum += reading;
        moment += reading * static_cast<float>(at);
      }
      const Wide turned(times(sum, rotation.start()));
      sums_[prb + 1] = sums_[prb] + turned;
      moments_[prb + 1] =
          moments_[prb] + Wide(times(moment, rotation.start())) + turned * (1.0 * prb * kPilotsPerPrb);
    }
  }

  int prbs() const { return prbs_; }
  /// The first PRB of one of `pieces` nearly equal pieces.
  int start(int piece, int pieces) const { return piece * prbs_ / pieces; }

  Line line(int first, int end) const {
    const float count = (end - first) * kPilotsPerPrb;
    const double middle = first * kPilotsPerPrb + (count - 1) / 2;
    const Wide sum = sums_[end] - sums_[first];
    const Complex moment(moments_[end] - moments_[first] - sum * middle);
    const Complex mean = Complex(sum) / count;
    const Complex slope = moment / spread(count);
    return {mean, slope, static_cast<float>(middle), power(mean) * count + power(slope) * spread(count)};
  }

 private:
  using Wide = std::complex<double>;
  int prbs_;
  std::array<Wide, kMaxGridPrbs + 1> sums_;
  std::array<Wide, kMaxGridPrbs + 1> moments_;
};

/// How many lines fit best, or 0 if the mean without a ramp does.
int choose_pieces(const PilotReadings& readings, const Pieces& sums) {
  const double price = kParameterPrice * readings.reading_noise();
  int best = 0;
  double best_worth = power(readings.sum) / readings.count;
  for (int length = 1; length < 2 * sums.prbs(); length *= 2) {
    const int pieces = divide_up(sums.prbs(), length);
    double worth = -2 * price * pieces;
    for (int piece = 0; piece < pieces; ++piece) {
      worth += sums.line(sums.start(piece, pieces), sums.start(piece + 1, pieces)).explained;
    }
    if (worth > best_worth) {
      best = pieces;
      best_worth = worth;
    }
  }
  return best;
}

}  // namespace

bool looks_flat(const PilotReadings& readings) {
  // A flat channel fails one of these tests about once in a hundred times, which only costs time.
  const float count = readings.count;
  const float noise = readings.reading_noise();
  const float scatter = (readings.energy - power(readings.sum) / count) / (count - 1);
  return scatter <= noise * (1 + 3.5F / std::sqrt(count) + 3 / count) &&
         power(readings.moment) <= 6 * noise * spread(count);
}

bool fit_channel(const PilotReadings& readings, std::span<Complex> subcarriers) {
  const float ramp = find_ramp(readings);
  const Pieces sums(readings, ramp);
  const int pieces = choose_pieces(readings, sums);
  Rotation<kSubcarriersPerPrb> rotation(ramp / 2);
  for (int piece = 0; piece < pieces; ++piece) {
    const int first = sums.start(piece, pieces);
    const int end = sums.start(piece + 1, pieces);
    const Line line = sums.line(first, end);
    for (int prb = first; prb < end; ++prb, rotation.next_prb()) {
      const Complex step = times(line.slope, rotation.start()) / 2.0F;
      const Complex start =
          times(line.mean + line.slope * (prb * kPilotsPerPrb - line.middle), rotation.start());
      for (int at = 0; at < kSubcarriersPerPrb; ++at) {
        subcarriers[prb * kSubcarriersPerPrb + at] =
            times(start + step * static_cast<float>(at), rotation.within(at));
      }
    }
  }
  return pieces > 0;
}

}  // namespace ranpool::nr
