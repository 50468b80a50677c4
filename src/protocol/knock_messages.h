#pragma once

#include "node/turns.h"
#include "protocol/messages.h"

namespace ranpool::protocol {

/// An upper node that shares its storage, to every site: the term in which it has the site, if the site has
/// answered it in that term, and still does. Otherwise 0.
///
/// Site, in answer: the highest term that any has named within kLasts.
struct Knock {
  static constexpr std::uint8_t kType = 173;
  static constexpr Nanos kPeriod = millis(100);
  static constexpr Nanos kLasts = millis(250);
  node::Term term = 0;
  constexpr auto fields() { return std::tie(term); }
};

}  // namespace ranpool::protocol
