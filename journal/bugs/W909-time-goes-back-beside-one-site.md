# W909: after a leap second, a reboot of all hosts but one site's takes the pool's time back

**Status:** mended before any release had it

**Found by** a model that tested the fix of [S551](S551-one-site-moves-the-time.md), which caused it. 0.7.0 does not have it.

**How it showed.** A site that was back within that second aired 1,479 slot numbers a second time, at `time_scale` 10. The site that had run on stood still until the others had caught up. No block was lost.

**Cause.** The office no longer takes a far time from one site of several. The rebooted sites take their hosts' time, and outvote the one that has kept the pool's.

**Fix.** Each node [saves the pool's lead](../saved-lead.md) over its host's clock. A rebooted office believes one site as far as that lead, and rebooted hosts advise no time that the pool has had.

**Test.** `faults.all_hosts_but_one_sites_reboot_after_a_leap_second` and `all_hosts_reboot_within_the_pools_lead_and_no_slot_comes_again`. `sim.Clocks/AllHosts.GetThePoolsTimeFromAnyOneNodeAfterALeapSecond` no longer allows the site a second to stand still.

**Cost.** While the pool is over 20 ms from a host's clock, that node syncs a small file each second.
