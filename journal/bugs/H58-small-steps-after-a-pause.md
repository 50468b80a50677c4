# H58: after a pause of 20 to 60 ms, frequent small steps of its clock keep a site out of service

**Status:** open

**Found by** a model that retested the fix of H57 on real processes, with time stretched 30 times.

**How it showed.** A site's machine was paused with its clocks for 31 or 41 ms, and its clock was then stepped by 5 us every 0.7 ms. While that lasted it aired nothing and had no ACK, in 3 plays of 3. It was back 3 ms after the last step. Nothing wrong aired.

**Cause.** By reading, `ClockCheck::tick` follows the step that has waited before the finished round of pings can act, and that drops the round.

**Fix.** None was tried, for lack of time. The finished round could act first.

**Test.** `faults.small_steps_follow_a_pause_of_the_sites_machine`, marked as open.
