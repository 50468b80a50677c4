# L74: a rolled-back move still loses blocks in silence if the site's UEs did not outlive it

**Status:** mended

**Found by** a model that retested the fix of [L71](L71-move-is-rolled-back.md) on real processes.

**How it showed.** L71's case, with a MAC that has not kept its UEs, had no gap or alarm, and 537 to 569 numbers were used again, in 4 plays of 4.

**Cause.** The first fix counted each user that had left as one that the servers may know to have ended. Here all leave at the start, which made up for the second host's generation.

**Fix.** Departures do not count. A right memory can now be taken for old, if it stopped with a `Leave` under way and the application is then restored. So the site does not drop its third copies: it hands them over first, as one whose files are in doubt.

**Test.** `faults.site_moves_back_without_its_ues_and_its_application_is_restored`.

**Cost.** In that case its users end.
