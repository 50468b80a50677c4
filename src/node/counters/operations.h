#pragma once

// A node as a service: its folders, map and clock.
#define RANPOOL_OPERATIONS_COUNTERS(X)                                                        \
  X(history_bytes, "the size of its history on the disk now")                                 \
  X(history_dropped_bytes, "history that was not kept, because its disk was full or failing") \
  X(state_unsaved, "1 if its state folder had no room, so that a crash is as a reboot now")   \
  X(draining, "server or site: 1 if it is handing over its work now")                         \
  X(out_of_service, "server or site: 1 if it has drained and can be stopped now")             \
  X(map_version, "the version of the pool map that the node follows now")                     \
  X(map_unreachable, "1 if the pool map cannot be read or written now")                       \
  X(clock_offset_ns, "how far the host's clock is ahead of its peers', in nanoseconds, now")  \
  X(clock_correction_ns, "server or upper: what it adds to the host's clock, in nanoseconds, now")
