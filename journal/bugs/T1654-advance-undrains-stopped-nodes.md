# T1654: `advance` leaves drained and stopped nodes draining for good

**Status:** mended

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Nodes were drained and stopped before a snapshot. After the manual's restore they were `draining`, and `RanpoolNodeDown` fired for each. With two such servers, a site's reboot fired `RanpoolLossNotRuledOut`, and its drain did not end.

**Cause.** `advance` cannot trust a snapshot's `drained` ([V28](V28-stale-drained-after-a-restore.md)), and only the node itself could say it again.

**Fix.** The map lists under `advanced` the nodes that have been draining since an `advance`. A server or upper node that still has the very version that `advance` was given writes back those that had drained in it, with their heirs and dates. That version is the newest that any node has seen, so none of them can have been called back.

**Test.** `faults.nodes_that_were_drained_and_stopped_stay_so_after_a_restore` failed without the fix. `membership.Stores/StoreTest.OnlyTheLastVersionBeforeAnAdvanceVouchesForADrain` has the refusals.

**Cost.** None that is new. If every server and upper node has restarted since the store went back, nobody has that map, and V28's cost stays: start such a node, or remove it with `--force`.
