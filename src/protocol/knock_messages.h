#pragma once

#include "node/turns.h"
#include "protocol/messages.h"

namespace ranpool::protocol {

/// An upper node that shares its storage, to every site: the tenure in which it has the site, if the site has
/// answered it in that tenure, and still does. Otherwise 0.
///
/// Site, in answer: the highest tenure that any has named within kLasts.
struct Knock {
  static constexpr std::uint8_t kType = 173;
  static constexpr Nanos kPeriod = millis(100);
  static constexpr Nanos kLasts = millis(250);
  node::TenureNumber tenure_number = 0;
  constexpr auto fields() { return std::tie(tenure_number); }
};

}  // namespace ranpool::protocol
