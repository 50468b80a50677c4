# W503: `apply --stopped` gives cells, sites or users other numbers

**Status:** mended

**Found by** a model that followed the manual's steps for a change that takes a stop.

**How it showed.** Two cells or two sites were swapped without a word. A first change dealt an old site to a new upper node. With fewer carriers or other `carrier.users`, sites and upper nodes exited with 2 for good. Running nodes were not noticed.

**Cause.** `--stopped` numbered everything afresh from the new file. Before a pool's first change, nothing said what the old file had been.

**Fix.** Both kinds of change are numbered by one function. A pool keeps its numbers for carriers when its sheet has fewer. A cell whose kind or block check changes gets a new id, so its users end. Other `carrier.users` is refused, and so is a pool in which a node answers. Upper nodes store the pool's first configuration. `--renumber` takes a pool that 0.7.0 left so back to its old file. [The design](../keeping-the-configuration.md) has the options.

**Test.** `faults.stopped_apply_keeps_the_numbers_of_cells_and_users`, `faults.stopped_apply_refuses_what_no_stop_allows` and `faults.pool_that_was_numbered_anew_is_numbered_back`.

**Cost.** `--stopped` waits up to 2 s for hosts that do not answer. A pool of 0.7.0 that was never changed must start once before it takes `--stopped`.
