# L13: a replay and a slow clock drop blocks that a holder has

**Status:** mended

**Found by** a model, in the simulator.

**How it showed.** 112 acknowledged blocks were dropped with no gap.

**Cause.** A new life of the upper node dated a replayed report by its own clock.

**Fix.** The [proof by views](../views.md): a report counts only if it echoes the upper node's boot.

**Test.** `cases.sim-loss-replay-slow-clock-holder-cut-off`, and `model.needs_ECHO`.

**Cost.** None.
