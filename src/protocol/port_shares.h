#pragma once

#include "protocol/settings.h"

namespace ranpool::protocol {

/// How a server's port is split, in bytes a slot. The split is fixed, since the upper layers hand in a slot's
/// downlink unasked, after the uplink beside it has been granted.
struct PortShares {
  explicit PortShares(const Settings& settings)
      : submissions(static_cast<std::int64_t>(settings.port_gbps / 8 * kSlotTime / 5)),
        uplink(13 * submissions / 4),
        spare(4 * submissions - uplink),
        downlink(5 * submissions / 2),
        upper_submissions(3 * submissions) {}

  std::int64_t submissions;  ///< in, from the upper layers; half as much again in a surge's first slot
  std::int64_t uplink;       ///< in: samples, and copies of blocks
  std::int64_t spare;        ///< in: the rest
  std::int64_t downlink;     ///< out, beside copies and releases
  /// Out of an upper node's port, which is as fast. With a surge's half as much again it still fits.
  std::int64_t upper_submissions;
};

}  // namespace ranpool::protocol
