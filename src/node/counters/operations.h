#pragma once

#include <array>

#include "base/time.h"

namespace ranpool::node {
/// From a slot's end to a verdict's arrival: the upper bounds of the counters `verdicts_by_*`, in their
/// order.
inline constexpr std::array kLatencyBounds = {micros(250),  micros(500),  micros(750),  micros(1000),
                                              micros(1250), micros(1500), micros(2000), micros(4000)};
}  // namespace ranpool::node

// A node as a service: its folders, map and clock.
#define RANPOOL_OPERATIONS_COUNTERS(X)                                                                  \
  X(verdicts_by_250us, "site: verdicts within that time, and not the one before")                       \
  X(verdicts_by_500us, "site: verdicts within that time, and not the one before")                       \
  X(verdicts_by_750us, "site: verdicts within that time, and not the one before")                       \
  X(verdicts_by_1000us, "site: verdicts within that time, and not the one before")                      \
  X(verdicts_by_1250us, "site: verdicts within that time, and not the one before")                      \
  X(verdicts_by_1500us, "site: verdicts within that time, and not the one before")                      \
  X(verdicts_by_2000us, "site: verdicts within that time, and not the one before")                      \
  X(verdicts_by_4000us, "site: verdicts within that time, and not the one before")                      \
  X(verdicts_later, "site: verdicts that took longer still")                                            \
  X(verdicts_latency_ns, "site: the sum of those times, in nanoseconds")                                \
  X(downlink_blank, "upper: carriers' slots that had data, and did not air or may not have")            \
  X(downlink_not_submitted, "site: carriers' slots that its upper node is not known to have handed in") \
  X(failing_carriers, "site: carriers whose last 256 decoded attempts have all failed, now")            \
  X(history_bytes, "the size of its history on the disk now")                                           \
  X(history_dropped_bytes, "history that was not kept, because its disk was full or failing")           \
  X(state_unsaved, "1 if its state folder had no room, so that a crash is as a reboot now")             \
  X(draining, "server, site or upper: 1 if it is handing over its work now")                            \
  X(out_of_service, "server, site or upper: 1 if it has drained and can be stopped now")                \
  X(awaited_site, "server or upper: 1 more than the first site whose word it waits for, or 0, now")     \
  X(sites_unleased, "server: sites that it refuses for want of a lease, now")                           \
  X(lacks_servers, "server or site: 1 if no server would hold its blocks, or their copies, now")        \
  X(vouched_by_site_alone, "upper: pauses and restarts of sites that only their own word covers")       \
  X(map_version, "the version of the pool map that the node follows now")                               \
  X(map_unreachable, "1 if the pool map cannot be read or written now")                                 \
  X(clock_offset_ns, "how far the host's clock is ahead of its peers', in nanoseconds, now")            \
  X(clock_correction_ns, "what the node adds to the host's clock, in nanoseconds, now")                 \
  X(clock_steps, "steps of the host's clock")                                                           \
  X(clock_step_ns, "the last of those, in nanoseconds, as of now")                                      \
  X(clock_moves, "times that the node took its peers' or their hosts' time, which was over 20 ms away") \
  X(clock_unset, "1 if no peer has told it the time since its host booted, so that it serves no slot now")
