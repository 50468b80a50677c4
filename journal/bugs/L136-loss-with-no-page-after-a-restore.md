# L136: a replaced site and a restored application together can hide a loss

**Status:** mended

**Found by** the search (`--kinds ledger`), in 4 of 100,000 schedules from seed 88000000, after the fixes of [L98](L98-loss-with-no-page.md).

**How it showed.** Acknowledged blocks were not with the application at the end, and nothing paged (simulated). None had been freed before an application had it, and no site still had it.
In three schedules a replaced site has its address again, the application is restored from a backup within about 20 ms, and the site then loses its state. In the fourth a site, two servers and the upper node are replaced together, and the old ones are stopped.

**Cause.** Printing each entry of the ledger and each answer of the census showed it. The first guess, that the run's turn had not reached the store, was wrong.

1. In the three, the application had synced the block, the servers had freed it, and the restore then took it away. Only the servers can show that, and each remembered just the highest number that it had freed. But an orphan's blocks are handed over as they come: block 23 came after 24, and the backup lay between them.
2. The fourth was the verdict's fault. The ACK came from two replaced servers that were then destroyed without being reconnected, which breaks assumption 2. The verdict looked at the moment when the ACK arrived, and both had gone 70 us or less before that.

**Fix.** A confirmation says which call of the application listed the copy. A server remembers the copy with the latest call beside the highest one. The verdict asks whether the site was cut off at any time from the end of the attempt's slot to its ACK.

**Test.** `tests/search/fixed/silent-loss-88*.yaml`, and `server.PlayedPool.TheCensusNamesALateBlockBelowTheHighestFreedInWhateverOrderTheyAreConfirmed`.

**Cost.** Eight bytes in each confirmation, and 96 more in a server's memory for each place.
