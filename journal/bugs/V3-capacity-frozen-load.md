# V3: `capacity` answers 92 sites where 15 hold

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** A surge on `sites: all` stayed on the sites that the file began with. Searching downwards, or with `cells`, it exited with 2 after its first trials.

**Cause.** `rig/scenario/events.cpp` turns `all` into numbers, and `rig/capacity/capacity.cpp` changes `sites` on that text.

**Fix.** An event on all sites is scaled with them. Cells, a trace and events on numbered sites are exit 2 before the first trial.

**Test.** `tests/faults/test_capacity.py`, and `capacity.WithSites.ScalesASurgeOnAllSitesAndRefusesOneOnSome`.

**Cost.** None.
