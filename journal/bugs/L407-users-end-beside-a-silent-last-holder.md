# L407: users end while a silent server has the last copies

**Status:** mended

**Found by** the search, at seeds 42003356, 42012134 and 43001203.

**How it showed.** Users ended as unsettled, and their blocks came late or not at all. A spool that could not be read at one start did the same.

**Cause.** The census skipped one silent domain after 100 ms, even when the other holder had restarted.

**Fix.** It skips one only while all other domains are witnesses.

**Test.** `custody.Silence.UsersWaitForOneSilentHolderIfTheOtherHasRestarted`, and `faults.spool_cannot_be_read_at_one_start`, which again allows no late block.

**Cost.** Those users wait until that server answers or is removed with `--force`, or the page is accepted.
