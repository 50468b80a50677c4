# V2: `size` says that a pool survives a loss, and it does not

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** With an early peak, its answer refused up to 20% of PRBs once a server was lost. With a kill in the scenario, it refused up to 39% once a rack was lost (simulated).

**Cause.** `rig/sizing/trial.cpp` kills at a tenth of the run, and adds no loss if any event never ends.

**Fix.** The loss comes before the first event or row, and replaces the scenario's own lasting kill, whose moment one run in eight keeps. Several lasting kills are exit 2.

**Test.** `faults.size_with_an_early_surge`, `size_with_a_short_trace` and `size_with_racks_and_a_kill_of_its_own`. The last also accepts "No size held": in its 0.08 s the moment of a rack's crash alone refuses 0.2 to 0.8% on 60 servers (simulated). So `sizing.Trials.LoseEveryServerOrRackInTurnOnSeedsOfTheirOwn` shows that the rack is lost, and `faults.size_with_racks_and_a_kill_in_a_longer_run` that an answer survives it.

**Cost.** Larger answers for such scenarios.
