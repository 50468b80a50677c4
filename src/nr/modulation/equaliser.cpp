#include "nr/modulation/equaliser.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <new>

#include "nr/coding/decoder.h"
#include "nr/modulation/channel_fit.h"
#include "nr/modulation/gold.h"

namespace ranpool::nr {
namespace {

/// The largest soft bit for a symbol at level 1. A cleaner signal is treated as if it had this much noise,
/// which keeps every coefficient within 16 bits and costs nothing, since such a block passes anyway.
constexpr float kMaxUnitSoftBit = 36;
/// No estimate is trusted to be closer than this share of the signal's power.
constexpr float kLeastNoise = 1e-4F;

/// Turns channel estimates into an Equaliser's fields.
class Scaling {
 public:
  Scaling(int qm, float peak_power, float noise) {
    const auto amplitude = static_cast<unsigned>(std::sqrt(peak_power + noise));
    gain_shift_ = std::max(0, 13 - static_cast<int>(std::bit_width(amplitude | 1)));
    // The max-log ratio of a sample y between the levels -a and a is 4 a Re(y conj(h)) / noise.
    const float level = unit_level(qm);
    const float slope = 4 * kLlrScale * level;
    const float limited = std::max({noise, slope * level * peak_power / kMaxUnitSoftBit, 1.0F});
    const float weight = slope * (1 << kSoftFractionBits) / limited;
    coefficient_ = weight * static_cast<float>(32768 >> gain_shift_);
    step_ = 2 * level * weight;
  }

  int gain_shift() const { return gain_shift_; }
  std::array<std::int16_t, Equaliser::kFields> fields(Complex channel) const {
    return {nearest(channel.real() * coefficient_), nearest(channel.imag() * coefficient_),
            nearest(std::norm(channel) * step_)};
  }

 private:
  /// Every value is within range by the choice of scale.
  static std::int16_t nearest(float value) {
    return static_cast<std::int16_t>(static_cast<int>(value + 32768.5F) - 32768);
  }

  int gain_shift_;
  float coefficient_;
  float step_;
};

}  // namespace

Estimator::Estimator() : channel_(kMaxSubcarriers) { prepare_gold_tables(); }

const Equaliser& Estimator::estimate(const Placement& placement, int qm, std::array<const Iq*, 2> symbols,
                                     void* memory) {
  read_pilots(placement, symbols, readings_);
  readings_.noise = std::max(readings_.noise, kLeastNoise * readings_.energy / readings_.count);

  const std::span channel(channel_.data(), placement.subcarriers());
  auto* equaliser = new (memory) Equaliser;
  equaliser->subcarriers = channel.size();
  equaliser->flat = looks_flat(readings_) || !fit_channel(readings_, channel);
  if (equaliser->flat) {
    const Complex mean = readings_.sum / static_cast<float>(readings_.count);
    const Scaling scaling(qm, std::norm(mean), readings_.noise);
    equaliser->gain_shift = scaling.gain_shift();
    equaliser->common = scaling.fields(mean);
    return *equaliser;
  }

  float peak_power = 0;
  for (const Complex value : channel) peak_power = std::max(peak_power, std::norm(value));
  const Scaling scaling(qm, peak_power, readings_.noise);
  equaliser->gain_shift = scaling.gain_shift();
  auto* table = reinterpret_cast<std::int16_t*>(equaliser + 1);
  for (std::size_t at = 0; at < channel.size(); ++at) {
    const auto fields = scaling.fields(channel[at]);
    for (int field = 0; field < Equaliser::kFields; ++field)
      table[field * channel.size() + at] = fields[field];
  }
  return *equaliser;
}

}  // namespace ranpool::nr
