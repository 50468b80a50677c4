# V610: the modelled PHY ignores `decoder.max_iterations`, and `size` quotes it

**Status:** mended

**Found by** a model that used 0.7.0 as a network planner would.

**How it showed.** With 3 iterations the model failed 10% of first tries, and the real decoder about 30%. The sized pool did not hold.

**Cause.** The tables of outcomes and costs were measured with 8.

**Fix.** `simulation.phy: auto` takes the real decoder for any other limit, and `modelled` refuses it. So does `size`, since the simulator charges time by those tables either way.

**Test.** `sim.Simulator.ModelsNoPhyThatItsTablesDoNotHoldFor`, and the refusals of `to_be_sized` in `sizing_test.cpp`.
