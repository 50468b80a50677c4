#pragma once

// Where a node's time and memory go.
#define RANPOOL_RUNTIME_COUNTERS(X)                                                        \
  X(out_of_memory, "work dropped because the node's arena was full")                       \
  X(readers_ns, "server: the part of overhead_ns that was reading for flooded shards")     \
  X(turn_ns, "server: the part of overhead_ns that was its shards' own turns")             \
  X(overhead_ns, "runtime: the part of a server's busy time that was not jobs")            \
  X(stalls, "runtime: times the node ran over 250 us behind its schedule")                 \
  X(stalled_ns, "runtime: the length of those times, in air nanoseconds")                  \
  X(stuck_parts, "server: its shards and heartbeats that have stood still for 50 ms, now") \
  X(busy_ns, "runtime: core time that was not idle polling, in wall nanoseconds")
