# T1305: an application that takes a millisecond for each block blanks the downlink

**Status:** mended

**Found by** a model that tried the fix of T907 on the real programs.

**How it showed.** In stretched time. At 5 ms a block, the sites had about 20 times as many ACKs as were delivered, and 85% of the downlink was blank. Under DDDSU, 63% was blank at 1 ms a block.

**Cause.** The application is never called from two threads, so it cannot be asked for downlink during a delivery. One mark released many blocks with no break between them. And the least limit that a site could be told was 125 blocks a second.

**Fix.** After three slow calls in a row, the node hands over one block at a time, just after a slot's downlink has left. It rests after a call that spans slots, and its sites refuse what that pace cannot take. See [the design](../slow-application.md).

**Test.** `faults.application_that_takes_slots_for_each_block_leaves_the_downlink_on_the_air`, the same for a millisecond, and `custody.SlowApplication.*`. Without the fix, the second aired 450 slots an air second in place of 2,000.

**Cost.** While it has downlink, an application that takes 5 ms a block gets about 23 blocks a second in place of 200. At 1 ms it loses up to a third. Both figures follow from the rule, and were not measured.
