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

/// Server, once it has decoded an attempt, whether that passed or not.
struct Measurement {
  static constexpr std::uint8_t kType = 76;
  AttemptId attempt;
  Snr snr = {};
  std::int16_t delay_ns = 0;
  constexpr auto fields() { return std::tie(attempt, snr, delay_ns); }
};

}  // namespace ranpool::protocol
