# L844: a pool that has lost every disk and its store starts as a new one

**Status:** mended

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, it served again with no alarm, though acknowledged blocks were gone. 0.6.0 raised one.

**Cause.** An empty store was taken for a first start. In history A the operator configures a pool, copies the folder and starts the nodes. In B the pool serves and is wiped, and the operator copies the same folder and starts the nodes. Every file is the same, so B can be told only if A takes a further command.

**Fix.** An empty ledger takes a site's first turn only after [`ranpool pool init`](../first-start.md), which names the mark that the waiting node has left in its storage. A wiped pool serves nothing, and `RanpoolAwaitsInit` pages.

**Test.** `faults.all_disks_are_lost_together_with_the_store`, `tests/faults/test_first_start.py` and `upper.FirstTurn.*`.

**Cost.** One more command for a pool that is started by hand.
