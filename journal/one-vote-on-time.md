# One vote on the time

**Problem.** [Far clocks did not vote](clock-steps.md), so one site's key [could move the pool](bugs/S551-one-site-moves-the-time.md) by any amount. Five paths moved a clock, each with its own quorum.

A server or an upper node now moves on its sites' word only if `ClockCheck::is_upheld`:

- Most of its witnesses show that time, and they are at least two.
- Or its own host shows it, and so do most witnesses or their hosts.
- Or the site is the only one in the pool.

One server or upper node is believed alone, by a site as before, and now by the others too. They ask one whose datagrams seem far off. A site that has been far ahead of its servers for ten rounds stands still until they are there, and logs it.

| Option | Verdict |
| --- | --- |
| A majority of sites, and nothing else | rejected. In a pool of two sites with one dead, a rebooted server would never get the time after a leap second. Parts of a large pool that started apart would never join |
| Any two sites | rejected, since two keys are not much harder to take than one |
| Believe one site up to a few seconds | built for a node that has had no time for 1 s and hears nobody else, and [undone](bugs/H570-one-live-site-is-not-followed.md). [A saved lead](saved-lead.md) now bounds it |
| The vote, and the office's own word | chosen |

3,000 simulated schedules of faults, disasters and stale maps passed, from seed 55000000.

**What it cost, until [the lead was saved](saved-lead.md).** After a leap second, let every node but one site reboot. The pool used to take that site's time. It now starts at its hosts', and the site is out for a little over a second. One case of `GetThePoolsTimeFromAnyOneNodeAfterALeapSecond` demanded the old behaviour, which cannot be told from the attack, and now waits for that.

**A wrong guess.** The first test of that case showed no downlink at the other sites. The vote was not at fault: the rig's application never submits a slot number twice, and the outage had been shorter than the leap.
