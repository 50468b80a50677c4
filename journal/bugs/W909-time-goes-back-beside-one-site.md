# W909: after a leap second, a reboot of all hosts but one site's takes the pool's time back

**Status:** open

**Found by** a model that tested the fix of [S551](S551-one-site-moves-the-time.md), which caused it. 0.7.0 does not have it.

**How it showed.** A site that was back within that second aired 1,479 slot numbers a second time, at `time_scale` 10. The site that had run on stood still until the others had caught up. No block was lost.

**Cause.** The office no longer takes a far time from one site of several. The rebooted sites take their hosts' time, and outvote the one that has kept the pool's.

**Fix.** None is in. The office needs a record on its disks of how far the pool is ahead of its hosts, which would also mend [S569](S569-the-last-site-gives-the-time.md). Believing one site up to a few seconds was rejected on paper, since one key could then move the time again. The fix of S551 stays, because a jump of a day by one key was worse.

**Test.** `faults.all_hosts_but_one_sites_reboot_after_a_leap_second` is marked.
