# T3: takeover takes over 300 us, and loses soft state

**Status:** open

**Found by** a model that played 50 crashes of 0.3.0 at true time.

**How it showed.** 8 of 50 takeovers took up to 498 us, and 6 of 975 soft buffers were lost. Full pools took up to 353 us in the simulator.

**Cause.** Not isolated.

**Fix.** None yet.

**Test.** `cases.sim-server-takeover-in-surge` loses 1 soft buffer of 243, and takes 260 us (simulated). None of about 50 simulated crashes took over 300 us, so that half shows only at true time, in `ranpool run scenarios/crashes.yaml --set seed=98104`.
