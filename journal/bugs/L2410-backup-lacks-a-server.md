# L2410: a backup from before a server was added hides a loss

**Status:** mended

**Found by** the search (`--kinds ledger`, seed 500023154), and traced by a model.

**How it showed.** In simulation, a server was added, and it and another then restarted. The upper node went on from a backup from just before that server came. Users ended as settled, and acknowledged blocks came after that from the site's copies. With the site rebooted too, blocks were lost with no page, in 19 of 20 seeds. It was not played on real processes.

**Cause.** The backup had the latest turn, and no freed block gave it away. Its roll lacked the added server, so it counted only one restarted holder, and took the others for enough witnesses.

**Fix.** A roll that gains a server takes a turn, so an earlier backup needs an `adopt`. The site is sent that roll only once the store has the turn.

**Test.** `backup-lacks-a-server*.yaml` and `after-a-settled-end-500023154.yaml` in `tests/search/fixed`.

**Cost.** One more turn for each site when a server is added, or is first heard. While the store is away, a site cannot begin to use that server, and keeps its last roll.

**Options.**

| Option | Why not |
| --- | --- |
| The turn alone, with the roll sent at once | It mended the first schedule, but 10 of 10 seeds still lost blocks if the store was cut off 7 ms after the `add` |
| A start counts each server that its roll lacks as restarted. Not built | Servers that were added while the node was away would page for a site's harmless reboot |

**After a takeover.** The first fix left a hole. A node that took a site over sent its roll before its own turn, and the last holder may have died between saving a new server and storing that turn. Of 600 simulated schedules that were drawn for this, 25 lost blocks with no page. Earlier tries showed nothing, because a second site's turn gave the backup away.

Such a node now holds its roll back until the store has its turn, and none of the 600 fails. `backup-lacks-a-server-after-a-takeover.yaml` is one of the 25. If the store is lost just after a takeover, the site keeps its last roll until the store is back.
