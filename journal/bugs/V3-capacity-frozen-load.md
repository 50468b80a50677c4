# V3: `capacity` answers 92 sites where 15 hold

**Status:** open

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** A surge on `sites: all` stayed on the sites that the file began with. Searching downwards, or with `cells`, it exited with 2 after its first trials.

**Cause.** `rig/scenario/events.cpp` turns `all` into numbers, and `rig/capacity/capacity.cpp` changes `sites` on that text.

**Fix.** None yet. Suggested: keep `all` in the event, and refuse at the start what cannot be scaled.

**Test.** `faults.capacity_with_a_surge_on_all_sites`, `capacity_below_the_sites_of_a_surge` and `capacity_of_a_sheet`.
