#pragma once

#include <span>

#include "history/events.h"
#include "protocol/downlink_windows.h"

/// Whether the rig can have spoiled a slot. A busy node is late with something most of the time, so lateness
/// counts only if it held up a step of that very slot, and for longer than the pool has to spare there.
namespace ranpool::rig {

/// In true air time.
struct MissedAttempt {
  Nanos slot_start = 0;
  bool granted = false;
  Nanos samples_sent = kNever;
  Nanos stretch = 0;
};

/// In order, without overlap.
using Delays = std::span<const history::Late>;

bool rig_explains_miss(const protocol::Timing& timing, Delays site, Delays the_switch,
                       const MissedAttempt& attempt);
bool rig_explains_blank(const protocol::Timing& timing, const protocol::DownlinkWindows& windows,
                        Delays upper, Delays the_switch, Slot slot);

}  // namespace ranpool::rig
