#include "rig/air/uplink.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/random.h"
#include "nr/modulation/transform_precoding.h"
#include "rig/air/fading.h"

namespace ranpool::rig {
namespace {

constexpr std::size_t kMaxSamples = nr::kMaxAntennas * 61'440;
/// Users' amplitudes at the converter span 18 dB. Signal and noise each stay under the ceiling, which leaves
/// room for their peaks.
constexpr float kWeakestAmplitude = 500;
constexpr float kAmplitudeOctaves = 3;
constexpr float kCeiling = 7000;
constexpr std::uint64_t kFadingLabel = 0xFADE;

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

/// Those of nr::kSymbolRuns.
bool has_usual_symbols(const nr::PuschPdu& pdu) {
  constexpr nr::Pdu kUsual;
  return pdu.data_symbols() == kUsual.data_symbols() && pdu.dmrs_symb_pos == kUsual.dmrs_symb_pos &&
         !pdu.transform_precoding;
}

}  // namespace

std::uint64_t noise_seed(std::uint64_t seed, const phy::Pusch& pusch) {
  return mix(mix(seed, pusch.slot), pusch.user);
}

Uplink::Uplink()
    : samples_(kMaxSamples + nr::kPadding), faded_(nr::kMaxAntennas * nr::kMaxElements + nr::kPadding) {
  nr::prepare_transforms();
}

Uplink& Uplink::of_this_thread() {
  thread_local Uplink uplink;
  return uplink;
}

std::span<const nr::Iq> Uplink::arrive(const AirConfig& config, const phy::Pusch& pusch, Transmission sent) {
  const Path path = path_of(config.seed, pusch.user);
  const float ratio = amplitude_ratio(sent.snr_db);
  const float rms = std::min(path.amplitude / ratio, kCeiling);
  return send(config, pusch, sent.block, std::polar(rms * ratio, path.phase),
              {rms, noise_seed(config.seed, pusch)});
}

std::span<const nr::Iq> Uplink::arrive_clean(const AirConfig& config, const phy::Pusch& pusch,
                                             Transmission sent, float noise_rms) {
  const float amplitude = std::min(noise_rms * amplitude_ratio(sent.snr_db), kCeiling);
  return send(config, pusch, sent.block, std::polar(amplitude, path_of(config.seed, pusch.user).phase), {});
}

std::span<const nr::Iq> Uplink::noise(Noise noise, std::size_t count) {
  const auto out = std::span(samples_).first(count);
  fill_with_noise(noise, out);
  return out;
}

std::span<const nr::Iq> Uplink::send(const AirConfig& config, const phy::Pusch& pusch, Bytes block,
                                     nr::Complex gain, Noise added) {
  const int antennas = pusch.antennas;
  const auto samples = noise(added, antennas * nr::grid_elements(pusch.pdu.rb_size));
  if (block.empty()) return samples;
  const phy::Signal signal = transmitter_.send(pusch.pdu, block);
  const FadingPath path{config.propagation, antennas, mix(mix(config.seed, kFadingLabel), pusch.user),
                        std::abs(gain)};
  if (pusch.pdu.nr_of_layers == 1 && config.propagation.is_still() && has_usual_symbols(pusch.pdu)) {
    Random random(path.seed);
    for (int antenna = 0; antenna < antennas; ++antenna) {
      add_signal(signal.points.layer(0), pusch.pdu.qam_mod_order,
                 antennas == 1 ? gain : draw_flat_gain(path.amplitude, random),
                 &samples_[antenna * nr::grid_elements(pusch.pdu.rb_size)]);
    }
    return samples;
  }
  fade(path, pusch, signal, samples.data(), faded_.data());
  return {faded_.data(), samples.size()};
}

}  // namespace ranpool::rig
