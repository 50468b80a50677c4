# L14: an application with older cursors hears no gap for users that have left

**Status:** mended

**Found by** models, on real processes (`older_cursors_no_gap`, `backup_without_gap`, `backup_skips_generations`).

**How it showed.** Some 200 to 1,000 blocks were neither with the application nor in a gap.

**Cause.** A site reported no mark of a user that had sent nothing. The upper node jumped over whole users. After the site's reboot nobody was asked.

**Fix.** A site tells each life of its upper node every place's generation. Each user that is passed gets a gap and an end. A server remembers the highest number of each place that was confirmed, and says so in a census. So a block that is passed over is now confirmed only once that is synced.

**Test.** `tests/faults/test_application_cursors.py`, and `faults.application_loses_its_disk_as_its_site_reboots`.
That one failed once with the first fix: if servers still held each user's last blocks, the gap before them was not counted as a loss. `custody.CatchingUp.WhatTheApplicationHadSynced*` shows that.

**Cost.** 8 bytes a place at a server, and one more mark for each idle place after a restart.
