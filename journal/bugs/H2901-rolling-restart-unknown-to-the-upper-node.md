# H2901: a rolling restart stops the uplink if the upper node alone lacks the store

**Status:** mended

**Found by** a model that checked clients' records against the promises, on real processes in stretched time.

**How it showed.** Of three servers, server-0 was drained and restarted. The upper node then lost its path to etcd. `add server-0` succeeded, and that server was ready. `drain server-1 --wait` succeeded after half a second. The site then had no ACK until the upper node reached the store or server-1 was added. Only server-1's log said that it had stopped waiting for the site. Nothing was lost.

**Cause, by reading.** The upper node never learns of the `add`, so the site's roll lacks server-0, and the site may not use it. Neither `/readyz` nor `Drain::has_other_pair` asks whether the site may use the other pair. So the draining server takes a healthy site for one that does not move, and drops it. The fix of [L2410](L2410-backup-lacks-a-server.md) did not cause it, but a turn that cannot be stored may be a second way there. That was not played.

**Fix.** By [the rule of confirmed changes](../confirmed-changes.md), server-0 is not ready while the site's roll lacks it. And a draining server no longer gives up on a site after half a second: `Drain::watch_stayers` is deleted. It serves on, and the wait fails with the site's name.

**Test.** `cases.sim-server-rolling-restart-unknown-to-upper` is unmarked and unchanged. Before the fix, 84% and 89% of the simulated site's planned PRBs were refused on its two seeds. `faults.rolling_restart_names_the_site_whose_roll_lacks_a_server` plays it on real processes, with the messages.

**Found later, under `stall.py`.** A stall of the site of some 15 ms of air time brought it back, since the server took the silence for a move. A site that has stayed after it was asked to go must now be silent for about as long, up to the 100 ms after which it counts as down. `custody.ConfirmedRolls.ASiteThatCannotMoveIsNotLeftInItsStall` failed before that. A stall in the drain's first moments still passes for a move, since a site sends no word when it goes.
