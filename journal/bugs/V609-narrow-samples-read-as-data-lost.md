# V609: samples of 3 or 4 bits read as DATA LOST on the modelled PHY

**Status:** mended

**Found by** a model that used 0.7.0 as a network planner would.

**How it showed.** Blocks of the highest MCSs never passed, and those behind them counted as lost. The real decoder delivered all.

**Cause.** The model adds up four transmissions' SNRs. Those blocks pass only by incremental redundancy.

**Fix.** `simulation.phy: auto` and `size` take the real decoder for those widths. The model and the tunable decoder refuse them.

**Test.** `sim.Simulator.ModelsNoPhyThatItsTablesDoNotHoldFor`, and a row of the scenario's errors in `scenario_test.cpp`.

**Cost.** Such a simulation is slower.
