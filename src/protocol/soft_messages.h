#pragma once

#include "protocol/messages.h"

namespace ranpool::protocol {

/// Site, after the first PlanHeader of a plan with a retransmission: this server has lately left the pair. It
/// still has the soft state that its successor lacks, which would otherwise be on one server only.
struct FormerMember {
  static constexpr std::uint8_t kType = 223;
  NodeId server;
  constexpr auto fields() { return std::tie(server); }
};

}  // namespace ranpool::protocol
