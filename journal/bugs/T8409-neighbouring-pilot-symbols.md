# T8409: narrow blocks with a double-symbol DM-RS need several dB more signal

**Status:** open

**Found by** a model that played PUSCHs through the DU client.

**How it showed.** Some blocks with DM-RS only in two neighbouring symbols fail 10 dB above Shannon's bound. Each failure is reported, and no acknowledged block is lost.

**Cause.** The receiver measures a frequency offset between the two symbols, and carries it to the slot's end. That multiplies the measurement's noise by ten. It shows in narrow blocks, which have few pilots.

**Tried.** We asked for more evidence of an offset, the further the data lie from the pilots. That mends a still channel, and costs as much with a real offset. The table has the failures in 60 simulated blocks of 2 PRBs on two antennas, at 10, 13 and 17 dB behind the combiner. They need 6 dB by Shannon's bound.

| rule | no offset | 300 Hz | 1,000 Hz |
| --- | --- | --- | --- |
| as it is | 20, 15, 4 | 42, 29, 10 | 37, 25, 10 |
| more evidence | 6, 4, 4 | 50, 40, 16 | 42, 30, 10 |
| twice as much more | 0, 1, 2 | 59, 54, 26 | 42, 30, 6 |
| one DM-RS symbol, which shows no offset | 0, 0, 0 | 60, 60, 60 | 60, 60, 60 |

The pilots alone do not hold what is needed, so we kept the rule. A fix would follow the phase through the data symbols. A further DM-RS position avoids the bug.

**Test.** `du.NeighbouringPilotSymbols.PassAStillChannelAsOneOfThemDoes` is marked.
