#pragma once

#include "protocol/messages.h"

namespace ranpool::protocol {

/// An upper node that shares its storage, to every site: whether it has the site, and gets its answers.
///
/// Site, in answer: whether any has said so within kLasts.
struct Knock {
  static constexpr std::uint8_t kType = 173;
  static constexpr Nanos kPeriod = millis(100);
  static constexpr Nanos kLasts = millis(250);
  bool is_attended = false;
  constexpr auto fields() { return std::tie(is_attended); }
};

}  // namespace ranpool::protocol
