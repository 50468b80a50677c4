# C8005: a test forbade the ACK of a block that both disks had

**Status:** mended

**Found by** CI, on a host that stalled. A model traced it.

**How it showed.** `faults.failing_disk_of_one_of_two_holders_stops_acks_until_it_is_mended` saw three ACKs while a disk failed.

**Cause.** The test was wrong. If a block is synced on both disks and its ACK comes too late, the site sends it again. An attempt that is admitted then rightly gets an ACK, however long the disk has been failing.

To force that, the site was paused just before each of 24 faults, with 40% of each CPU taken. Some 60 ACKs came, up to 92 ms into a fault. By the servers' histories, both had synced every one of those blocks at least 2.7 ms before the fault.

**Fix.** The old test allowed any ACK until the first 50 refusals, and none during the next 50. The new one allows none from the fault on, for any block that was first planned after it. For the others, both servers' histories must show the block as synced before its ACK. The traffic and the faults are the same.

**Test.** That one.

**Cost.** None.

**Option that lost.** To let the site finish its blocks before the fault. The disk then never fails with blocks in flight.
