#include "rig/scenario/model_limits.h"

#include <fmt/core.h>

#include <cmath>

#include "phy/link_curve.h"

namespace ranpool::rig {
namespace {

// The tables were measured with no offsets. Up to these limits, the real receiver fails as often as they say
// (journal/limits-of-the-modelled-phy.md). Frequencies are for 30 kHz, and scale with the spacing.
constexpr int kMostDopplerHz = 200;
constexpr int kMostOffsetHz = 200;
constexpr int kMostDopplerHzBesideAnOffset = 100;
constexpr int kMostDelayNs = 300;

std::optional<ModelLimit> of_the_channel(const Propagation& channel, int scs_khz) {
  const std::string cause = "the model does not know what that costs the receiver";
  const int most_offset = kMostOffsetHz * scs_khz / 30;
  const int most_doppler = kMostDopplerHzBesideAnOffset * scs_khz / 30;
  const double offset = std::abs(channel.offset_hz);
  const bool is_flat = channel.model == Propagation::Model::kFlat;
  if (offset > most_offset)
    return ModelLimit{"channel.offset_hz", fmt::format("a channel.offset_hz beyond {}", most_offset), cause};
  if (const int most = kMostDopplerHz * scs_khz / 30; channel.doppler_hz > most)
    return ModelLimit{"channel.doppler_hz", fmt::format("a channel.doppler_hz over {}", most), cause};
  // A line of sight's Doppler shift is one more offset.
  if (is_flat && offset + channel.doppler_hz > most_offset) {
    return ModelLimit{
        "channel.doppler_hz",
        fmt::format("a flat channel whose doppler_hz and offset_hz add up to over {}", most_offset), cause};
  }
  if (!is_flat && offset > 0 && channel.doppler_hz > most_doppler) {
    return ModelLimit{"channel.offset_hz",
                      fmt::format("a channel.offset_hz beside a channel.doppler_hz over {}", most_doppler),
                      cause};
  }
  if (std::abs(channel.delay_ns) > kMostDelayNs)
    return ModelLimit{"channel.delay_ns", fmt::format("a channel.delay_ns beyond {}", kMostDelayNs), cause};
  return std::nullopt;
}

}  // namespace

std::optional<ModelLimit> beyond_the_model(const Scenario& scenario) {
  const protocol::Settings& settings = scenario.settings;
  if (scenario.time_samples)
    return ModelLimit{"radio.samples", "radio.samples: time", "a model has no waveform"};
  if (settings.fixed_width != 0 && settings.fixed_width < phy::kMinCombiningWidth) {
    return ModelLimit{"fronthaul.compression",
                      fmt::format("a fronthaul.compression under {} bits", phy::kMinCombiningWidth),
                      "the model would never pass the highest MCSs"};
  }
  if (const int measured = phy::Config{}.max_iterations; settings.phy.max_iterations != measured) {
    return ModelLimit{"decoder.max_iterations", "decoder.max_iterations",
                      fmt::format("the model was measured with {}", measured)};
  }
  return of_the_channel(scenario.propagation, settings.scs_khz);
}

}  // namespace ranpool::rig
