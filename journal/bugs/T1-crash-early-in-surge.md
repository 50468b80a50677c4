# T1: a crash early in a surge breaks promise 5

**Status:** open

**Found by** a model that simulated admission in 0.3.0.

**How it showed.** A crash 7 to 20 ms into a surge made over 0.1% of its slots late in 20 of 108 runs (simulated). 0.2.0 had none late.

**Cause.** The survivors grant too much in the eight slots in which they take over. The crash test's loans (`server/admission/shard_cores.cpp`) are part of it, but not all.

**Fix.** None yet.

**Test.** `cases.sim-admit-crash-early-in-surge`: 99.81% of the surge is on time (simulated).

**Tried.** An admission that did not land tried this: see [the time that TDD leaves](../speed-left-out.md). Without the loans, and with a lost partner's grants counted as work, the case had at most 2 late slots on eleven seeds. It refused far more on a live host.
