# H2: a clock that is stepped back stops its node

**Status:** mended

**Found by** models that stepped hosts' clocks under 0.3.0, simulated and on real processes.

**How it showed.** A spike of 8.59 s that lasted 20 ms stopped a site for 8.59 s, and a leap second stopped the pool. An upper node whose clock had been ahead handed in no downlink, even after a restart.

**Cause.** A node's time was its host's `CLOCK_REALTIME`, held so that it never went back. An upper node also saved the next slot that it would hand in.

**Fix.** The pool's time is kept on the monotonic clock, and a node runs on through a step of over 20 ms: see [steps of a host's clock](../clock-steps.md).

**Test.** `cases.sim-loss-clock-spike-at-site`, which has 1,355 ACKs of 2,096 in 0.3.0 (simulated); `tests/sim/clock_step_test.cpp`; and on real processes `tests/clock_steps`, with a leap second and restarts.

**Cost.** The pool can stay ahead of its hosts' clocks.
