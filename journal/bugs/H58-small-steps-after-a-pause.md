# H58: after a pause of 20 to 60 ms, frequent small steps of its clock keep a site out of service

**Status:** mended

**Found by** a model that retested the fix of H57 on real processes, with time stretched 30 times.

**How it showed.** A site's machine was paused with its clocks for 31 or 41 ms, and its clock was then stepped by 5 us every 0.7 ms. While that lasted it aired nothing and had no ACK, in 3 plays of 3. It was back 3 ms after the last step. Nothing wrong aired.
Servers and upper nodes had the same mistake: after an upper node's pause, none of its sites aired.

**Cause.** `ClockCheck::tick` followed the step that had waited before the finished round of pings could act, and that dropped the round. At other nodes no step waited at all, and a slot with a step did not count towards the next round.

**Fix.** The finished round acts first. Small steps wait for it at any node whose host is over 20 ms ahead, and every slot counts.

**Test.** `protocol.EveryKind/PausedMachine.IsBackWithinARoundThoughItsHostsClockIsSteppedOften`, `faults.small_steps_follow_a_pause_of_the_sites_machine` and `small_steps_follow_a_pause_of_the_upper_nodes_machine`.
The live test once compared two sites' slots over 0.2 s, which differed by a third on a busy host. It now waits while the steps go on, and the unit test has the bound: 25 ms. Without the fix the unit test always fails, and the live ones unless the steps happen to pause.

**Cost.** While a host is over 20 ms ahead, a small step of its clock is followed up to about 2 ms later.
