# T16: while an upper node is down, its sites' repeated reports flood the link

**Status:** mended

**Found by** a model that tested the core.

**How it showed.** Four sites had 16,384 places each and users that stay 0.5 s, and one of two upper nodes was down for 0.6 s. With time stretched 30 times, 94.1% of slots were on time, and the other node's sites had 34% refused.

**Cause.** Every report repeated every unanswered `Mark`, `GivenUp` and `Leave`. Those lists only grow while the upper node is away, and admission books no room for them.

**Fix.** A report repeats at most 256 of each list, in turn, and 8 once the upper node has been silent for 32 slots. A mark that has moved still goes at once. Simulated, that run went from 92.1% on time to 100%, from 27.9% of bystanders refused to 0.6%, and from 1.02 Gbit/s to 0.25.

**Test.** `cases.sim-upper-away-while-users-leave` and `Repeats.*` in `tests/ru`.

**Cost.** A restarted upper node hears a site's marks at 256 a slot, so 16,384 places take 32 ms, by arithmetic. The site's downlink can be blank for that long.
