# L845: a blackout of every host loses the last acknowledged blocks

**Status:** mended

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** One play in stretched time, with the upper node off, lost 35 of 135 blocks. All were named.

**Cause.** An ACK waited for no disk. Promise 2 asks for no more.

**Fix.** With `pool.ack_after: disk`, [an ACK waits for both holders' disks](../ack-after-disk.md), and a server refuses while its disk lags. The default is still `memory`, since an ordinary disk misses the deadline. A blackout then still loses those blocks, names them and pages.

**Test.** `faults.blackout_of_every_host_loses_nothing`, which now has the setting on, and `AckAfterDisk` in `tests/spool`. `faults.blackout_with_acks_from_memory_names_what_it_loses` holds the default to its promise.

**Cost.** A write must be synced in about 250 us, or the deadline must be longer. Every block is written twice.
