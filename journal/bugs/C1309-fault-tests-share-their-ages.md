# C1309: a fault test meets the age that an earlier play left

**Status:** mended

**Found by** CI.

**How it showed.** `faults.copy_of_a_state_is_used_with_no_epoch` ended its users. It then did so in 88 of 108 plays on that host, on 68cbbff3 as often as on later code.

**Cause.** A site keeps its memory's age in `/dev/shm`, under the state's inode and the pool's epoch. The tests shared that folder, this one always has epoch 0, and a new tmpfs gives the same inodes. So a site took its state for one that had been put back.

**Fix.** Each test has its own `/dev/shm`. No assertion changed.

**Test.** That test then passed 12 times of 12.
