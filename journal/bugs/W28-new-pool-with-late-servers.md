# W28: a new pool raises the alarm for a loss if two servers start over a second late

**Status:** mended

**With the [ledger](../ledger.md).** A new ledger has no earlier run, so there is nobody to wait for or to doubt. The map's store tells a new pool from one that has lost its disks, which this file found that no node could. `faults.new_pool_starts_with_two_servers_late` and `all_disks_are_lost_and_two_servers_start_late` play the two. The rest of this file describes 0.6.0.

**Found by** a model that tested the library on real processes. 0.4.0 shows it too.

**How it showed.** Two of four servers started 1.6 air seconds after the other nodes. The upper node logged that four users may have lost blocks, and exited with 1, in 4 plays of 4. Those users never had a block.

**Cause.** After a second the site is no longer taken for new, since its application may have lost its state. Its unused first users are set aside. Their successors' blocks then counted as a trace of them.

**Fix.** None. Start a new pool's servers first. An upper node that restarts before they have all run needs no second to show it.

**Test.** `faults.new_pool_starts_with_two_servers_late`, marked as open.

**Tried.** A user that was set aside with no trace raised the alarm only by a block of its own. That ended the false alarm, but also a true one ([L77](L77-quieter-alarm.md)), so it was undone. The late servers' `lineage/` could be better evidence, unless they have lost that too.
That evidence does not exist. In L77's test every disk is new, the late servers' too, so each node has the same files and gets the same messages as in this bug's test. Only the clocks differ, and a pool may first start at any time after its epoch. No rule can raise the alarm in one and not in the other.
A spare site whose upper node restarts between its `add` and its first start is alike (seeds 34002368, 34011575 and 34015250). A record that shows no `Welcome` of the site proves nothing, since it may be from a backup. Taking the site for new would then name no gap for a real loss.
