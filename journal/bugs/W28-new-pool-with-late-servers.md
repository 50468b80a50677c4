# W28: a new pool raises the alarm for a loss if two servers start over a second late

**Status:** open: the application still gets a false gap, and the alarm still comes if the upper node restarts before all servers have first run

**Found by** a model that tested the library on real processes. 0.4.0 shows it too.

**How it showed.** Two of four servers started 1.6 air seconds after the other nodes. The upper node logged that four users may have lost blocks, and exited with 1, in 4 plays of 4. Those users never had a block.

**Cause.** After a second the site is no longer taken for new, since its application may have lost its state. Its unused first users are set aside. Their successors' blocks then counted as a trace of them.

**Fix.** A user that was set aside with no trace raises the alarm only by a block of its own.

**What is left.** It still ends with a gap of unknown length, since the late servers cannot show that they never ran before ([W7](W7-false-gaps.md)). That it had no trace is known only to that life of the upper node. Start a new pool's servers first.

**Test.** `faults.new_pool_starts_with_two_servers_late`. `late_servers_of_a_new_pool_give_no_gap` shows what is left, and is marked as open.

**Cost.** None.
