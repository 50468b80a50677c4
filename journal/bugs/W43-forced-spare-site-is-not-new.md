# W43: a spare site that was removed by force gets false gaps at its first start

**Status:** mended

**Found by** a model that tried the fix of [H66](H66-removal-of-a-spare-is-ignored.md), on real processes. That fix caused it, and it was never released.

**How it showed.** `remove --force` named a spare site that had never run. When it was added and started, each place got a gap, with no alarm, in 3 plays of 3.

**Cause.** The removal had a date, so the upper node ended users that had never existed.

**Fix.** It ignores the removal of a node that its record has as a spare in the version before, and that it has never heard of running.

**Test.** `faults.spare_site_is_removed_by_force_before_its_first_start`.

**Cost.** None. The gaps still come if the upper node skips the version before that removal.
