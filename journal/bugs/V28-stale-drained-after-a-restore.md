# V28: a restored map says `drained` of a node that is back in service

**Status:** mended

**Found by** a model that tested the operator's tools of 0.4.0, by reading.

**How it showed.** `drain --wait` returns at once, and `remove` needs no `--force`, for a node that has been added again since the snapshot and holds blocks.

**Cause.** `drained` is the node's word for one order, and `pool advance` carried it into a later version.

**Fix.** `advance` sets such a node back to `draining`, so that it drains and says so again.

**Test.** `membership.Stores/StoreTest.AdvancingHasADrainedNodeSaySoAgain`.

**Cost.** A node that had drained and was stopped must be started, or removed with `--force`. Until `advance`, a command still sees only what the store has, which is why the manual has the later commands repeated first.
