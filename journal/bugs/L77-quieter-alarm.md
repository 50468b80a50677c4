# L77: W28's fix takes the alarm from a real loss

**Status:** mended

**Found by** a model that retested that fix on real processes. No release had it.

**How it showed.** The application, the site and all servers lost their disks, and the holders started over a second late. The gaps were named, with no log line or metric, in 6 plays of 6.

**Cause.** Users of whom nothing is left look like those of a new pool ([W28](W28-new-pool-with-late-servers.md)).

**Fix.** That fix was undone, since a missing alarm is worse than a false one.

**Test.** `faults.all_disks_are_lost_and_two_servers_start_late`.

**Cost.** W28 is open again.
