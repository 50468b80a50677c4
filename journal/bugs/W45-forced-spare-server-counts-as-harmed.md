# W45: a spare server that was removed by force counts as a failed domain

**Status:** mended

**Found by** a model that tried the fix of [H66](H66-removal-of-a-spare-is-ignored.md), on real processes. That fix caused it, and it was never released.

**How it showed.** A site, its upper node and one server lost power. `remove --force` named that server and a spare that had never run. The loss alarm followed with nothing lost, in 3 plays of 3.

**Cause.** As [W43](W43-forced-spare-site-is-not-new.md).

**Fix.** As there.

**Test.** `faults.dead_server_and_a_spare_are_removed_by_force`.

**Cost.** As there.
