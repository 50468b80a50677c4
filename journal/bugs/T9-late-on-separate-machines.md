# T9: Kestrel on separate machines had late slots with no fault

**Status:** open

**Found by** models that played Kestrel on 42 virtual machines, in stretched time.

**How it showed.** Two runs had 595 and 1,750 late slots with no fault in force: see [finding 15](../audit.md) and [operating](../operating.md).

**Cause.** Not known. The machines' tunnel held plain UDP up by 90 to 120 ms with no pool running, and a network that bunches 350 us of half the traffic overflows the switch's queue.

**Fix.** None.

**Test.** None. It showed only across machines, and none were to hand. A test that bunched packets on one machine would show the guess, and not the bug.
