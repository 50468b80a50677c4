# V44: a step of the host's clock makes `run` report ACKs before two copies

**Status:** mended

**Found by** a model, in one run that reported 74 such blocks and lost none. That folder is gone, so this is the cause of runs like it.

**How it showed.** Under a preloaded clock, a step of 20 ms or 1 s before a server's restart gave 1,190 and 1,278 such blocks of about 2,980. Steps of -4 ms while the nodes started gave 2,980. Single steps with no later start gave none.

**Cause.** The rig was wrong, and not the pool. Each process dates its records by the host's clock as it was at its own start, and the checker takes a run to have one clock. A process that began after a step was out by that step.

**Fix.** The launcher gives the run's epoch by the clock since boot, which no step moves. The same runs then had no such block.

**Test.** `clock_steps.during_a_run`.

**Cost.** None. The nodes still see the step, as they would in service, and a few slots may be late for it.

**Tried.** Judging by cause, as on separate machines, would have hidden it too. It was not built, since it takes a server's word for what it had heard.
