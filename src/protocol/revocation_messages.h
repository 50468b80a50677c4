#pragma once

#include "protocol/messages.h"

/// Between nodes that have the master. Each travels alone.
namespace ranpool::protocol {

/// A peer that does not know them itself stays silent.
struct AskRevoked {
  static constexpr std::uint8_t kType = 220;
  Boot asker = 0;
  constexpr auto fields() { return std::tie(asker); }
};

/// Followed by a RevokedSite for each.
struct Revoked {
  static constexpr std::uint8_t kType = 221;
  Boot asker = 0;
  std::uint32_t length = 0;
  constexpr auto fields() { return std::tie(asker, length); }
};

struct RevokedSite {
  std::uint16_t site = 0;
  std::int32_t times = 0;
  constexpr auto fields() { return std::tie(site, times); }
};

}  // namespace ranpool::protocol
