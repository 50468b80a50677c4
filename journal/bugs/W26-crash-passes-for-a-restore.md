# W26: on a slow disk, a site's crash can pass for restored files

**Status:** mended

**Found by** a model that aimed kills at a site, on real processes.

**How it showed.** The history's syncs took 150 ms, and the site was killed just as `NODE.age` changed. Its next start took its files for restored, and ended 4 UEs that the MAC had kept. No data was lost.

**Cause.** One call moved the file's change time, and a second recorded it. A kill between them left the last round's time, which was over 100 ms old.

**Fix.** One write does both. It has the host's time, plus what the file system's clock was last seen to be ahead. Only if that proves wrong by 50 ms does a second follow.

**Test.** `faults.site_on_a_slow_disk_is_killed_just_as_it_changes_its_note`. It showed the bug in 2 of 4 plays.

**Cost.** None. The two calls remain for the first note on a file server whose clock is off, and after a step of either clock.
