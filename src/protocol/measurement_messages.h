#pragma once

#include "protocol/messages.h"

/// What a real MAC needs for link adaptation and timing advance. Only a site that asks pays for it.
namespace ranpool::protocol {

/// Site, after a PlanHeader: it wants a Measurement of each attempt of that plan.
struct Measure {
  static constexpr std::uint8_t kType = 75;
  bool is_wanted = true;
  constexpr auto fields() { return std::tie(is_wanted); }
};

/// Server, once it has decoded an attempt, whether that passed or not. That of a silent one is sent unasked.
struct Measurement {
  static constexpr std::uint8_t kType = 76;
  static constexpr std::int16_t kNoDelay = INT16_MIN;
  AttemptId attempt;
  Snr snr = {};
  std::int16_t delay_ns = 0;
  bool is_silent = false;  ///< as phy::Decoding::is_silent
  static std::int16_t delay_of(float ns) {
    return std::isnan(ns) ? kNoDelay
                          : static_cast<std::int16_t>(std::clamp<float>(ns, -INT16_MAX, INT16_MAX));
  }
  float delay() const { return delay_ns == kNoDelay ? NAN : static_cast<float>(delay_ns); }
  constexpr auto fields() { return std::tie(attempt, snr, delay_ns, is_silent); }
};

}  // namespace ranpool::protocol
