# V36: with a short deadline the rig plays a sixth of its downlink

**Status:** mended

**Found by** a model that retested the fix of [T18](T18-short-deadline-and-thin-ports.md) on real processes. That fix brought it in. 0.5.0 had it only on thin links, by reading.

**How it showed.** With four antennas, a deadline of 890 us and a downlink load of 30%, 5.2% was played, so no pool held. A carrier of 51 PRBs also played half of its uplink (simulated), though it had been on time in 0.5.0.

**Cause.** `ModelDemand` cut the downlink's blocks to the uplink's `most_block_prbs`, which was 31. A user has one block a slot, so a burst filled the backlog, and other arrivals were dropped.

**Fix.** Only uplink blocks are cut, and that run plays 30.8%. `most_block_prbs` keeps 115 us of W for any block, where it kept 150, which allows those 51 PRBs.

**Test.** `cases.sim-rig-short-deadline-plays-its-load`.

**Cost.** On 16 seeds of `sim-admit-wide-block-short-deadline`, 4 slots are late, against none with 150 us and 282 in 0.5.0. None of them breaks promise 5.
Where `most_block_prbs` is far below the carrier, the rig's bursts can still keep it from playing all of the uplink's load. The report says so.

**Tried.** With 90 us, which never narrows a carrier of one stream, 5 of those 16 seeds broke promise 5.
