# H80: a run on a stalling host ends with no verdict

**Status:** mended

**Found by** a model, in three runs of three on a host that withheld up to a fifth of its CPU time.

**How it showed.** Exit 3, and a report whose `uplink` was null.

**Cause.** That is what an overflowed history gives. Sites that are refused everything fill their rings in under a second, so the launcher must not be held up for that long, nor the disk fall 2 GB behind. Which of the two it was is not known. Beside 2 to 24 busy loops on 8 CPUs, 0.6.0 gave a verdict in five runs of five.

**Fix.** Under `run`, a node whose ring is full waits for room, and records that it ran late. Larger rings would only move the limit. A node in service never waits.

**Measured.** 24 sites on 4 servers of 3 cores at true time, confined to 8 CPUs of a loaded machine. With the launcher stopped for 4 s, 0.6.0 had no verdict in three runs of three, and this version had one in all three, by turns.
Twenty runs of 2 s beside eight busy loops all ended in a verdict: promise 5 broke, with about 95% refused. Five of them did not drain in 10 s, and so also name 5 to 13 acknowledged blocks as not delivered, as 0.6.0 does there.

**Test.** `launch.Archivist.ANodeOfARunWaitsForRoomInItsRing` and `faults.capacity_judges_a_trial_whose_launcher_was_held_up`.

**Cost.** After a minute of waiting a node drops events as before, so that an outside program outlives a dead launcher. A server that waits counts as the pool's lateness.
