# C13: two long simulations are near their timeouts

**Status:** mended

**Found by** a model that timed the optimised build's tests, after `cases.sim-server-five-neighbours-die` had once timed out.

**How it showed.** That case takes 88 s of a CPU, and had 300 s. CI plays it beside the linter and two sanitized builds, on a machine that may be 1.5 times slower. `faults.size_with_an_early_surge` takes 49 s, and had 150.

**Cause.** Both limits are there to end a hang, and were too near for a slow and busy machine. Simulated results do not depend on the host's speed.

**Fix.** The case has 900 s and starts first. A fault test has 270 s, and each of its waits still has 60.

**Test.** Those two.

**Cost.** A hang is reported later.
