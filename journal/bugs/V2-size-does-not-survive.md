# V2: `size` says that a pool survives a loss, and it does not

**Status:** open

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** With an early peak, its answer refused up to 20% of PRBs once a server was lost. With a kill in the scenario, it refused up to 39% once a rack was lost (simulated).

**Cause.** `rig/sizing/trial.cpp` kills at a tenth of the run, and adds no loss if any event never ends.

**Fix.** None yet. Suggested: kill before the first event or row, and add the loss to the scenario's own kills, or refuse them.

**Test.** `faults.size_with_an_early_surge`, `size_with_a_short_trace` and `size_with_racks_and_a_kill_of_its_own`.
