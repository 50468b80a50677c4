# C11: two tests of memory limits count the refusals that a busy host causes

**Status:** mended

**Found by** a model that played the fault tests on an overloaded machine.

**How it showed.** `faults.faded_ues_leave_room_for_the_others` failed 4 of 16 plays: over 5% of the healthy UEs' attempts were refused, for 60 s.

**Cause.** The test was wrong. Its pool has two servers, and at a stretch of 10 one that waits 2 ms for a CPU is silent. The other then has no second holder, and rightly refuses. Each failed play had over 7,000 such refusals. `dead_sites_backlog_leaves_room_for_the_others` counts in the same way.

**Fix.** Both set `pool.silence_us` to 10,000, since no server fails in them. Workload, limit and patience are the same.

**Test.** Those two. With one process at a time stopped for 6 ms, about every 16 ms, both old tests fail and both new ones pass. With [H20](H20-faded-ues-and-dead-sites.md)'s fixes taken out, both new ones fail.

**Cost.** None.
