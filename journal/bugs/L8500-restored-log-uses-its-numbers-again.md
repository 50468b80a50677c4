# L8500: a restored log uses its numbers again, and a receiver that fences drops new blocks

**Status:** mended

**Found by** a model that tested the library of 0.8.0.

**How it showed.** The shared logs were put back from a backup, with `adopt` and `accept` as the manual says. The receiver's own database had lost nothing, and kept the first record of each number, as the manual demands. It took all 408 blocks that were acknowledged after the `accept` for repeats. The pool freed them, and no page stood.

**Cause.** The count of records is part of the log, so it went back with the backup, and to 0 with `adopt --empty`.

**Fix.** When the pool notes that a ledger is behind, or takes a turn after the operator's `adopt` or `advance`, the log raises its count to the host's time in nanoseconds. No log gets a record a nanosecond, so the numbers from there on were never used. A wrong clock can only put them out of order with those of an earlier restore. The floor is stored in the note's frame, in a field that 0.8.0 left at 0. So a replay gives the same numbers, and old logs open unchanged. A log that is not shared does the same, since its receiver may fence too.

**The first fix failed.** It used the pool's time, and only for a ledger that was known to be behind. A model that tested it lost blocks in two ways. A node that starts before all others takes its turn before it knows the pool's time, so the jump was 0. And after a blackout nobody can refute a backup, so it is never noted as behind, though the operator has adopted it.

The second fix counted only an `adopt` that named the node itself. An heir that started first then used the numbers again, and a further model lost about 620 blocks that way. Any `adopt` for the site counts now, and the manual says to name every node that has the storage.

**Tests.** `durable.RestoredLog.*` and `upper.BackupOfAStoppedPool.TellsItsApplicationOfTheAdoptionThoughNobodyRefutesIt`. The first two of the former failed on 0.8.0. The script that found the bug then lacked none of its blocks.

**Cost.** Numbers are no longer dense after a restore, and need all 64 bits. The changelog says so. A note costs one checksum more, and blocks cost nothing.

**What is left** is [L8517](L8517-snapshot-without-adopt-uses-numbers-again.md).

| Option | Why not |
| --- | --- |
| The adopted turn's number in the high bits | The store may have been restored too, and the same backup may be put back twice |
| A jump at every start or takeover | It needs no detection, but a receiver may rely on dense numbers, which the manual promises for ordinary crashes |
| Tell operators to roll the receiver's database back too | That destroys the blocks since the backup, which it still has |
