# H9: a wide block never ends

**Status:** mended

**Found by** models that simulated admission, stressed the servers and checked clients' records of 0.3.0.

**How it showed.** Users were still stuck after 2 s on an idle pool, and acknowledged blocks waited behind them. With a decoder of 125 us a code block, 381 attempts were admitted and missed, and none passed. At `time_scale` 40, a decoder of 1,600 us got almost no work.

**Cause.** There were five.
- A block's progress was kept alive only by plans for a retransmission, so it expired while a block that had started afresh was refused.
- Progress moved into the job, and was lost if the job was dropped or cancelled. The end of a slot then overwrote it with none.
- Costs were learnt only from jobs that completed, so a block that was too slow was never cut. Parts could only raise the learnt cost.
- The cost scale started at 1, and drifted back to it, whatever `time_scale` was.
- Excess leaves 300 us of the queue empty, so a part or its packets that needed that time did not fit even an idle host. It went only as owed, once in 64 slots.

**Fix.** Progress is kept apart from the samples, with the shape and slot of the attempt that left it (`server/uplink/soft_store.cpp`). Any plan that names the block keeps it alive, and a job gives it back however it ends. H38 deals with a block whose parts need more attempts than the site keeps.
A dropped job counts for the code blocks that it ran, and a part whose code blocks all passed counts in full. The scale's prior is 1 / `time_scale`. Excess may use the end of the queue in a slot that has under 75 us of other work (`server/admission/core_ledger.cpp`).
Search seed 143300413 had another cause: the plans of its 300 sites filled its 2.4 Gbit/s link, so nothing could be granted. That is now refused at the start, with the least rate that works, and the search draws no such pool.

**Test.** `cases.sim-admit-wide-block-in-parts`, `sim-admit-wide-block-stuck-quiet` and `sim-admit-slow-cores-never-drain`; `faults.wide_blocks_on_a_slow_decoder` and `slow_decoder_in_stretched_time`; `server.InParts.*` and `server.SlowSpell.*`.

**Cost.** One atomic increment for each code block. A block whose packets alone are too much for its shard still goes only once in 64 slots, after 255 refusals. And the block's attempts are not all on time: with a decoder of 125 us on two busy CPUs, 5 blocks passed in a second, and 78 of about 200 admitted attempts were missed (T2).
