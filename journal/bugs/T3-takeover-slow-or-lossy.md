# T3: takeover takes over 300 us, and loses soft state

**Status:** open: no soft state is lost in simulation now, but takeover can still take over 300 us

**Found by** a model that played 50 crashes of 0.3.0 at true time.

**How it showed.** 8 of 50 takeovers took up to 498 us, and 6 of 975 soft buffers were lost. Full pools took up to 353 us in the simulator.

**Cause.** Not isolated. By reading, a survivor waits 200 us for the silence, and then until each shard has read what it was sent, which a full pool does late.

**Fix.** None for the time. The simulated losses of soft state ended with the fixes of L27 and H9, and which of the two ended them is not known. Ten crashes in a surge lost 5 buffers before, and 24 fresh ones lost none after. Four of those 24 took 300 to 328 us. Neither was measured again at true time.

**Test.** `cases.sim-server-takeover-in-surge` for the soft state, and `sim-server-takeover-early-in-surge`, which is marked as open, for the time.
