#pragma once

#include "base/time.h"

/// Every number that admission is tuned by. docs/admission.md says what each is for. The cost tables, which
/// are measurements, are in work.cpp and phy/.
namespace ranpool::server {

/// The share of the cores that the ledger hands out. The rest makes errors of estimate die away.
inline constexpr double kCoreUse = 0.94;
/// The same of one shard's core, for packets. A fuller poll loop delays every hop of every block.
inline constexpr double kShardUse = 0.8;
/// Heartbeats and polling grow by up to this many cores when a quiet host gets work, before that can be
/// measured.
inline constexpr double kWakingCores = 0.4;
/// The share of the link that is handed out.
inline constexpr double kLinkUse = 0.98;
/// The part of that which the downlink uses.
inline constexpr double kDownlinkUse = 0.9;
/// Admitted work ends within this share of the time from a slot's last sample to its last useful result.
inline constexpr double kQueueShare = 0.75;
/// A measurement counts as at most this many times its estimate, and at least the inverse.
inline constexpr double kMostError = 4;
/// The memory of what follows the machine, and of what follows the load.
inline constexpr double kMachineSlots = 128;
inline constexpr double kLoadSlots = 8;

/// A site's token rate is this share of an equal part of the link and the cores, and as much of its part by
/// expected load.
inline constexpr double kRateShare = 0.75;
/// The depth of a site's token bucket, in slots of its rate: several bursts.
inline constexpr double kBucketSlots = 128;
/// A block that has been refused this often is overdue, and smaller ones no longer pass it.
inline constexpr int kOverdue = 8;

/// A longer wait than this, on the link or before a shard, shows a queue.
inline constexpr Nanos kShortWait = micros(90);
/// What the link's share regains in a slot without one.
inline constexpr double kLinkRegain = 0.01;

}  // namespace ranpool::server
