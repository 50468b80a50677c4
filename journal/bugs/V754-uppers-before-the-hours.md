# V754: upper nodes are counted before the hours are read

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** `sized.yaml` had too few upper nodes when the loads came from `--hours`.

**Cause.** `pool.uppers: auto` became a number as the sheet was read.

**Fix.** It is raised to the count of the hour that needs the most. A number that the user gave stays.

**Test.** `faults.size_counts_upper_nodes_for_the_hours`.
