# W1103: hosts that lost power sooner take a site's time back

**Status:** mended before any release had it

**Found by** a model that tested [the saved lead](../saved-lead.md) on real processes.

**How it showed.** The pool was 300 s ahead of its hosts. Three of five servers lost power 15 s before all others. After the boot, a site aired slot numbers a second time.

**Cause.** A site took the median of the hosts' advice, and most had saved an earlier time than its own.

**Fix.** A site never starts before the time that its own file advises. If the pool is earlier and does not follow, the site stands still.

**Test.** `faults.hosts_that_lost_power_sooner_take_no_site_back`.

**Cost.** A reboot alone no longer takes a site back that is far ahead of its pool. Its file has to be deleted too.
