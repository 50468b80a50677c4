# W17: a jump of the pool's clock makes every server harmed

**Status:** mended

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** A site's reboot then gave gaps of unknown length.

**Cause.** The jump passed for 250 ms of silence.

**Fix.** As in L41.

**Test.** `faults.jump_of_the_pools_clock_is_no_absence`.

**Cost.** None.
