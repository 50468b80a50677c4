# H13: a stalled log reader stops a node from following the map

**Status:** mended

**Found by** a model that tested the operator's commands of 0.3.0.

**How it showed.** With a full pipe on standard error, a server never reported its drain, missed the `add` that followed, and ignored SIGTERM.

**Cause.** The log's sink blocks (`ops/monitor.cpp`), the map's follower logs on its own thread, and a stop logs and joins that thread.

**Fix.** Standard error is written by a thread of its own (`ops/queued_sink`). A caller waits half a second for its line, and not at all once one is stuck.

**Test.** `faults.node_with_a_stalled_log_follows_the_map` and `node_with_a_stalled_log_stops`.

**Cost.** Beyond 1,024 unread lines, new ones are dropped and counted. Unread lines are lost at a stop.
