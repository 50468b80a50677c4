#pragma once

#include "protocol/settings.h"

namespace ranpool::protocol {

/// How a server's port is split, in bytes a slot. The split is fixed, since the upper layers hand in a slot's
/// downlink unasked, after the uplink beside it has been granted.
struct PortShares {
  explicit PortShares(const Settings& settings)
      : submissions(static_cast<std::int64_t>(settings.port_gbps / 8 * kSlotTime / 4)),
        uplink(3 * submissions),
        downlink(2 * submissions) {}

  std::int64_t submissions;  ///< in, from the upper layers
  std::int64_t uplink;       ///< in: samples, and copies of blocks
  std::int64_t downlink;     ///< out, beside copies and releases
};

}  // namespace ranpool::protocol
