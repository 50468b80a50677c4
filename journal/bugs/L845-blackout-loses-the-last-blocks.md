# L845: a blackout of every host loses the last acknowledged blocks

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** One play in stretched time, with the upper node off, lost 35 of 135 blocks. All were named. The README has it as a limit.

**Cause.** An ACK waits for no disk. That is a choice, and promise 2 asks for no more.

**Fix.** None was tried, for lack of time. A block that two spools have not synced by its deadline could get a NACK. A disk that needs over a millisecond or so would then stop the uplink.

**Test.** `faults.blackout_of_every_host_loses_nothing`, which is marked.
