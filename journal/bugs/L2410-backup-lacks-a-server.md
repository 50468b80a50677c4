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

**Not covered, by reading.** A node that takes a site over may send its roll before its own turn. The hole then needs the last node to die between saving the roll and storing the turn, and the store to stay away until the restore.
