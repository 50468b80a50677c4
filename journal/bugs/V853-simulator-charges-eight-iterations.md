# V853: the simulator charges eight iterations whatever the limit is

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/scenarios.md`. `simulate` reported times for another decoder than the scenario's. In a small pool with a target of 30% failures, a limit of 50 took 1.6% less time than one of 8.

**Cause.** The table of costs was measured with 8. This is what was left of [V610](V610-max-iterations-is-ignored.md).

**Fix.** For another limit, the simulator decodes each code block with both, and scales the table's time by their iterations. The limit of 50 now takes 7% more there. That share was not compared with a real server's time, and `size` still refuses the setting, since it needs the modelled PHY.

**Test.** `sim.Simulator.MoreIterationsCostMoreTime`.

**Cost.** Such a simulation decodes everything twice.

**Rejected.** A fixed time for each iteration would make a limit of 9 cheaper than 8 wherever the SNR is high.
