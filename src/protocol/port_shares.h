#pragma once

#include <algorithm>

#include "protocol/timing.h"

namespace ranpool::protocol {

/// How a server's port is split, in bytes a slot. The split is fixed, since the upper layers hand in a slot's
/// downlink unasked, after the uplink beside it has been granted.
struct PortShares {
  explicit PortShares(const Settings& settings)
      : submissions(static_cast<std::int64_t>(settings.port_gbps / 8 * kSlotTime / 5)),
        uplink(within_deadline(13 * submissions / 4, Timing(settings))),
        spare(4 * submissions - uplink),
        downlink(5 * submissions / 2),
        upper_submissions(3 * submissions) {}

  std::int64_t submissions;  ///< in, from the upper layers; half as much again in a surge's first slot
  std::int64_t uplink;       ///< in: samples, and copies of blocks
  std::int64_t spare;        ///< in: the rest
  std::int64_t downlink;     ///< out, beside copies and relays
  /// Out of an upper node's port, which is as fast. With a surge's half as much again it still fits.
  std::int64_t upper_submissions;

 private:
  /// A slot's last samples wait in the port, and its copies then cross it between the next slot's samples.
  /// Both take of the time for decoding, so with under two slots of that the port must be emptier.
  static std::int64_t within_deadline(std::int64_t bytes, const Timing& timing) {
    const double share = static_cast<double>(timing.last_result - timing.samples_due) / (2 * kSlotTime);
    return static_cast<std::int64_t>(std::min(share, 1.0) * static_cast<double>(bytes));
  }
};

}  // namespace ranpool::protocol
