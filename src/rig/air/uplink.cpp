#include "rig/air/uplink.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/random.h"

namespace ranpool::rig {
namespace {

constexpr std::size_t kMaxSamples = 61'440;
/// Users' amplitudes at the converter span 18 dB. Signal and noise each stay under the ceiling, which leaves
/// room for their peaks.
constexpr float kWeakestAmplitude = 500;
constexpr float kAmplitudeOctaves = 3;
constexpr float kCeiling = 7000;

struct Path {
  float amplitude;
  float phase;
};

Path path_of(std::uint64_t seed, UserId user) {
  Random random(mix(mix(seed, 0xA12), user));
  return {kWeakestAmplitude * std::exp2(kAmplitudeOctaves * static_cast<float>(random.uniform())),
          static_cast<float>(2 * std::numbers::pi * random.uniform())};
}

float amplitude_ratio(double db) {
  return std::exp(static_cast<float>(std::clamp(db, -100.0, 100.0) * (std::numbers::ln10 / 20)));
}

}  // namespace

std::uint64_t noise_seed(std::uint64_t seed, const phy::Allocation& allocation) {
  return mix(mix(seed, allocation.slot), allocation.user);
}

Uplink::Uplink() : samples_(kMaxSamples + nr::kPadding) {}

Uplink& Uplink::of_this_thread() {
  thread_local Uplink uplink;
  return uplink;
}

std::span<const nr::Iq> Uplink::arrive(std::uint64_t seed, const phy::Allocation& allocation,
                                       Transmission sent) {
  const Path path = path_of(seed, allocation.user);
  const float ratio = amplitude_ratio(sent.snr_db);
  const float rms = std::min(path.amplitude / ratio, kCeiling);
  return send(allocation, sent.block, std::polar(rms * ratio, path.phase),
              {rms, noise_seed(seed, allocation)});
}

std::span<const nr::Iq> Uplink::arrive_clean(std::uint64_t seed, const phy::Allocation& allocation,
                                             Transmission sent, float noise_rms) {
  const float amplitude = std::min(noise_rms * amplitude_ratio(sent.snr_db), kCeiling);
  return send(allocation, sent.block, std::polar(amplitude, path_of(seed, allocation.user).phase), {});
}

std::span<const nr::Iq> Uplink::noise(Noise noise, std::size_t count) {
  const auto out = std::span(samples_).first(count);
  fill_with_noise(noise, out);
  return out;
}

std::span<const nr::Iq> Uplink::send(const phy::Allocation& allocation, Bytes block, nr::Complex gain,
                                     Noise added) {
  const auto samples = noise(added, nr::grid_elements(allocation.prbs));
  if (!block.empty()) {
    add_signal(transmitter_.map(allocation, block), phy::shape(allocation.prbs, allocation.mcs).qm, gain,
               samples_.data());
  }
  return samples;
}

}  // namespace ranpool::rig
