# H2901: a rolling restart stops the uplink if the upper node alone lacks the store

**Status:** open

**Found by** a model that checked clients' records against the promises, on real processes in stretched time.

**How it showed.** Of three servers, server-0 was drained and restarted. The upper node then lost its path to etcd. `add server-0` succeeded, and that server was ready. `drain server-1 --wait` succeeded after half a second. The site then had no ACK until the upper node reached the store or server-1 was added. Only server-1's log said that it had stopped waiting for the site. Nothing was lost.

**Cause, by reading.** The upper node never learns of the `add`, so the site's roll lacks server-0, and the site may not use it. Neither `/readyz` nor `Drain::has_other_pair` asks whether the site may use the other pair. So the draining server takes a healthy site for one that does not move, and drops it. The fix of [L2410](L2410-backup-lacks-a-server.md) did not cause it, but a turn that cannot be stored may be a second way there. That was not played.

**Tried.** Nothing was built. A drain could wait while a site says that its roll has no other pair. That changes the protocol, and it was found too late to test that.

**Test.** `cases.sim-server-rolling-restart-unknown-to-upper` is marked. On its two seeds, 84% and 89% of the simulated site's planned PRBs are refused. Without the cut from the store, the case holds. It is simulated because on a swamped host the real drain timed out in 6 of 6 runs, which hid the bug.
