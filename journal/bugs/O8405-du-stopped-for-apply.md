# O8405: a DU that was stopped for `apply` starts with its old cells

**Status:** mended

**Found by** a model that widened the cell of a stopped OCUDU gNB.

**How it showed.** The gNB refused its new width in up to three starts in a row, and in all 12 with etcd 100 ms away.

**Cause.** The client took its cells from the folder's copy of the configuration, and asked the store only if that copy looked wrong.

**Fix.** The client asks the store at each start, and saves a later configuration before it reads its cells.

**Test.** `faults.du_that_was_stopped_for_apply_starts_with_the_new_cells`.

**Cost.** While the store is away, a DU's start takes up to 2 s longer.

**The option that lost.** `Pool` could ask for every program. But a site or an application that restarts while the store is away would lose those 2 s of service. They can follow a change while they run, by `on_network`, and a DU cannot.
