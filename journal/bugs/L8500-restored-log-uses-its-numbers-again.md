# L8500: a restored log uses its numbers again, and a receiver that fences drops new blocks

**Status:** mended

**Found by** a model that tested the library of 0.8.0.

**How it showed.** The shared logs were put back from a backup, with `adopt` and `accept` as the manual says. The receiver's own database had lost nothing, and kept the first record of each number, as the manual demands. It took all 408 blocks that were acknowledged after the `accept` for repeats. The pool freed them, and no page stood.

**Cause.** The count of records is part of the log, so it went back with the backup, and to 0 with `adopt --empty`.

**Fix.** When the pool notes that a ledger is behind, the log raises its count to the pool's time in nanoseconds. That time never goes back, and no log gets a record a nanosecond, so the count is then above all that any earlier log used. The floor is stored in the note's frame, in a field that 0.8.0 left at 0. So a replay gives the same numbers, and old logs open unchanged. A log that is not shared does the same, since its receiver may fence too.

**Test.** `durable.RestoredLog.*`. Two of the three fail without the fix. The script that found it then lacked 0 of 416 blocks.

**Cost.** Numbers are no longer dense after a restore, and need all 64 bits. The changelog says so. A note costs one checksum more, and blocks cost nothing.

**What is left.** The numbers jump once the pool has found the restore. One that it cannot find, [since nobody remembers a later write](../what-no-pool-can-tell.md), moves no number.

| Option | Why not |
| --- | --- |
| The adopted turn's number in the high bits | The store may have been restored too, and the same backup may be put back twice |
| A jump at every start or takeover | It needs no detection, but a receiver may rely on dense numbers, which the manual promises for ordinary crashes |
| Tell operators to roll the receiver's database back too | That destroys the blocks since the backup, which it still has |
