# T9: Kestrel on separate machines had late slots with no fault

**Status:** open

**Found by** models that played Kestrel on 42 virtual machines, in stretched time.

**How it showed.** Two runs had 595 and 1,750 late slots with no fault in force: see [finding 15](../audit.md) and [operating](../operating.md). It [did not come again](../real-hosts.md) with 0.7.0 on eight machines, where none of 326,111 slots was late.

**Cause.** Most likely the machines' tunnel, which held plain UDP up by as much as 186 ms with no pool running. A network that bunches 350 us of half the traffic overflows the switch's queue. In a run with little stretch, a probe saw a hold-up beside every late slot. The two runs themselves had no probe, so this is not proved for them.

**Fix.** None.

**Test.** None. It showed only across machines. A test that bunched packets on one machine would show the guess, and not the bug.
