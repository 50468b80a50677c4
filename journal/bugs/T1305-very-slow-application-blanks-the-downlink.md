# T1305: an application that takes a millisecond for each block blanks the downlink

**Status:** open

**Found by** a model that tried the fix of T907 on the real programs.

**How it showed.** In stretched time. At 5 ms a block, the sites had about 20 times as many ACKs as were delivered, and 85% of the downlink was blank. Under DDDSU, 63% was blank at 1 ms a block.

**Cause.** Not traced. The application's calls share one thread with the downlink, so one long call costs the slots that it spans.

**Fix.** None was tried, for lack of time.

**Test.** `faults.application_that_takes_slots_for_each_block_leaves_the_downlink_on_the_air`, which is marked.
