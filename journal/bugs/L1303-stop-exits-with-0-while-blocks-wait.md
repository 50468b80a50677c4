# L1303: a stop exits with 0 while acknowledged blocks wait

**Status:** mended

**Found by** two models, which tested the operator's tools and the clients' record on the real programs.

**How it showed.** In three ways. The upper node waited for etcd. A site got its SIGTERM 0.3 s late, on failing disks. Or all nodes got it during a fade, with ACKs behind an open block. Powering off then lost 696 blocks with the spool off, and 824 on the failing disks.

**Cause.** The fix of [V652](V652-stop-with-unsynced-blocks-exits-with-0.md) looked only at the blocks that the node had seen, and only if no site seemed to serve.

**Fix.** The upper node judges each site as it stops. The status is 1 if it has not served an open run, if it has heard neither the site nor a server, or if the application has stalled for 200 ms. It is also 1 if blocks wait and their site says that it is stopping. An upper node cannot know what a site acknowledges later, so `ranpool site` now exits with 1 if it has unsynced blocks. The library's `run_site` already returned their users' count.

**Test.** Four more in `tests/faults/test_stop_status.py`, and `upper.Runs.AStopLeavesBlocksUnsynced...`.

**Cost.** An upper node that is stopped before it has served exits with 1, unless its sites had stopped cleanly.
