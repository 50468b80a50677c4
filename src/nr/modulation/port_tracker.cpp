#include "nr/modulation/port_tracker.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/port_tracker.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// One antenna's mean and drift, `shift` subcarriers up, and times `matrix`. It may write just before `from`.
void move_channel(float* from, bool drifts, int subcarriers, int shift, const std::array<Complex, 4>& matrix,
                  float* to, PortTracker::Sums& sums) {
  const std::size_t plane = Track::plane_floats(subcarriers);
  for (int at = 0; at < (drifts ? 4 : 2) && shift > 0; ++at) {
    float* own = from + at * plane;
    own[-1] = 2 * own[0] - own[1];
  }
  from -= shift;
  const ComplexVector factors[] = {all(matrix[0]), all(matrix[1]), all(matrix[2]), all(matrix[3])};
  FloatVector energy = all(0.0F);
  for (int at = 0; at < subcarriers; at += kFloatLanes) {
    const auto inside = hn::FirstN(Floats(), std::min(subcarriers - at, kFloatLanes));
    const auto get = [&](int term) HWY_ATTR {
      const ComplexVector value = load(from + 2 * term * plane + at, plane);
      return ComplexVector{hn::IfThenElseZero(inside, value.re), hn::IfThenElseZero(inside, value.im)};
    };
    const ComplexVector old_mean = get(0);
    const ComplexVector old_drift = drifts ? get(1) : all(Complex());
    const ComplexVector mean = add_product(old_mean * factors[0], old_drift, factors[1]);
    store(mean, to + at, plane);
    store(add_product(old_mean * factors[2], old_drift, factors[3]), to + 2 * plane + at, plane);
    energy = add_power(energy, mean);
  }
  store(all(Complex()), to + round_up(subcarriers, kFloatLanes), plane);
  ComplexVector correlation = all(Complex());
  for (int at = 0; at < subcarriers; at += kFloatLanes)
    correlation =
        add_correlation(correlation, load(to + at + PortTracker::Sums::kLag, plane), load(to + at, plane));
  sums.add({total(energy), total(correlation)});
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(move_channel);

PortTracker::PortTracker(int layers)
    : planes_(kMaxFloatLanes + std::min(layers, kDmrsPorts / 2) *
                                   Track::floats(kMaxGridPrbs, kMaxAntennas, std::min(layers, 2))) {}

void PortTracker::follow(const PuschPdu& pdu, PortMask ports, const PuschSamples& samples,
                         PilotReader& reader, RobustTracker& tracker) {
  parts_.clear();
  layers_.clear();
  float* planes = &planes_[kMaxFloatLanes];
  for (int first = 0; first < kDmrsPorts; first += 2) {
    const PortChoice choice{ports & 3U << first, ports};
    if (choice.own == 0) continue;
    const PilotPattern pattern = reader.read(pdu, samples, choice);
    const int part = static_cast<int>(parts_.size());
    shifts_[part] = pattern.shift;
    for (int path = 0; path < pattern.layers; ++path) layers_.push_back({part, path});
    Track& track = parts_.emplace_back();
    track.planes = planes;
    planes += Track::floats(pdu.rb_size, samples.antennas(), pattern.layers);
    tracker.follow(pdu, samples,
                   {pattern, reader.groups(pattern), reader.spares(pattern), samples.quantisation()},
                   Doubts::kOfPilots, track);
  }
  // A part may have left out a silent symbol.
  clock_ = PilotPattern(pdu, pdu.dmrs_symb_pos, {ports, ports}).clock();
  ends_ = {std::countr_zero(pdu.dmrs_symb_pos), static_cast<int>(std::bit_width(pdu.dmrs_symb_pos)) - 1};
}

// Each part has measured the same noise, and adds its own error to it.
void PortTracker::gather_noise(Track& out) const {
  out.whitening = {};
  out.noise.fill(1);
  out.heard_noise = 1;
  out.is_trusting = out.is_weighted = out.was_refitted = false;
  for (const Track& part : parts_) {
    for (int symbol = 0; symbol < kGridSymbols; ++symbol)
      out.noise[symbol] += part.noise[symbol] / part.heard_noise - 1;
    out.is_weighted |= part.is_weighted;
    out.was_refitted |= part.was_refitted;
  }
  for (int antenna = 0; antenna < out.antennas; ++antenna) {
    float noise = 0;
    float count = 0;
    if (out.is_weighted) std::fill_n(out.weights(antenna), Track::plane_floats(out.subcarriers), 1.0F);
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      const Track& part = parts_[index];
      if (part.whitening[antenna] == 0) continue;
      noise += part.heard_noise / (part.whitening[antenna] * part.whitening[antenna]);
      ++count;
      float* weights = out.weights(antenna);
      for (int at = 0; at < out.subcarriers && part.is_weighted; ++at)
        weights[at] = std::min(weights[at], part.weights(antenna)[std::max(at - shifts_[index], 0)]);
    }
    if (count > 0) out.whitening[antenna] = std::sqrt(count / noise);
  }
}

void PortTracker::gather(std::span<const BySymbol<Complex>> corrections, Track& out, std::span<Sums> sums) {
  out.antennas = parts_[0].antennas;
  out.subcarriers = parts_[0].subcarriers;
  out.drifts = true;
  out.correction = corrections[0];
  for (int symbol = 0; symbol < std::ssize(out.time); ++symbol)
    out.time[symbol] = clock_.first + symbol * clock_.step;
  gather_noise(out);
  const auto [early, late] = ends_;
  const float per_time = clock_.step == 0 ? 0 : 1 / (out.time[late] - out.time[early]);
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    const Layer layer = layers_[index];
    const Track& part = parts_[layer.part];
    // The new line meets the old one, with its own turn, at both ends.
    const auto turn_at = [&](int symbol) {
      return times(corrections[index][symbol], std::conj(part.correction[symbol]));
    };
    std::array<Complex, 4> line;
    for (int term = 0; term < 2; ++term) {
      const Complex first = turn_at(early) * (term == 0 ? 1 : part.time[early]);
      const Complex last = turn_at(late) * (term == 0 ? 1 : part.time[late]);
      line[2 + term] = (last - first) * per_time;
      line[term] = first - line[2 + term] * out.time[early];
    }
    for (int antenna = 0; antenna < out.antennas; ++antenna) {
      std::array<Complex, 4> matrix = line;
      const float own = part.whitening[antenna];
      for (Complex& entry : matrix) entry *= own > 0 ? out.whitening[antenna] / own : 0;
      HWY_DYNAMIC_DISPATCH(move_channel)
      (part.channel(antenna, layer.path), part.drifts, out.subcarriers, shifts_[layer.part], matrix,
       out.channel(antenna, static_cast<int>(index)), sums[index]);
    }
  }
  for (int antenna = 0; antenna < out.antennas; ++antenna)
    std::fill(out.channel(antenna, static_cast<int>(layers_.size())), out.channel(antenna + 1), 0.0F);
}

}  // namespace ranpool::nr
#endif
