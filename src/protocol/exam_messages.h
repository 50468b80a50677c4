#pragma once

#include <cstdint>
#include <tuple>

#include "base/ids.h"
#include "base/time.h"
#include "node/pings.h"

namespace ranpool::protocol {

/// From a site that compares servers. The shard that serves the site sends it back at once.
struct ExamPing {
  static constexpr std::uint8_t kType = node::kExamPingType;
  Nanos sent = 0;  ///< by the site's clock
  constexpr auto fields() { return std::tie(sent); }
};

/// The same, with `length` bytes of filling, which come back too.
struct SizedPing {
  static constexpr std::uint8_t kType = node::kSizedPingType;
  Nanos sent = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(sent, length); }
};

/// From a site whose pair is split: a Probe that also asks whether the server reaches `partner`.
struct PartnerProbe {
  static constexpr std::uint8_t kType = 191;
  Slot slot = 0;
  NodeId partner = {};
  constexpr auto fields() { return std::tie(slot, partner); }
};

}  // namespace ranpool::protocol
