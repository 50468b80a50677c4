# V1350: the modelled PHY ignores offsets, and misjudges fast fading

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0. Two models that followed it up found the fast fading.

**How it showed.** At 15 kHz, with `tdlb100`, 400 Hz of Doppler and an offset of 300 Hz, `size` exited with 0. With the real PHY, 31 to 37% of first tries failed in that pool. With no offset and four antennas combined at the radio, 22 to 24% failed at 400 Hz, and 9% in the model.

**Cause.** The tables were measured with no offset or delay, and have one term for Doppler, whatever the receiver.

**Fix.** One function, `beyond_the_model`, says where the tables end. Beyond that, `simulation.phy: auto` and `size` take the real PHY, and `modelled` and the tunable decoder refuse. [The design note](../limits-of-the-modelled-phy.md) has the measurements. The estimator's sample also takes the real PHY there. It used to be refused, and the estimate then went on uncalibrated.

**Test.** `sim.Simulator.ModelsOnlyOffsetsThatTheReceiverTakesOut` and `faults.each_key_under_the_modelled_phy`.

**Cost.** Such a simulation or search is slower.
