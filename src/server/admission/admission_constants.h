#pragma once

#include "base/time.h"

/// What several parts of admission share.
namespace ranpool::server {

/// The memory of what follows the machine.
inline constexpr double kMachineSlots = 128;

/// The share of the cores that is handed out. The rest makes errors of estimate die away.
inline constexpr double kCoreUse = 0.94;

/// The share of the link that is handed out.
inline constexpr double kLinkUse = 0.98;
/// The part of that which the downlink uses, since a slot that is encoded late runs into the next.
inline constexpr double kDownlinkUse = 0.9;
/// Room kept on the link for a site's grants, verdicts and echoes.
inline constexpr std::int64_t kDownlinkBytesPerSite = 1200;

/// A block that has been refused this often is overdue.
inline constexpr int kOverdue = 8;

}  // namespace ranpool::server
