# T1: a crash early in a surge breaks promise 5

**Status:** mended

**Found by** a model that simulated admission in 0.3.0.

**How it showed.** A crash 7 to 20 ms into a surge made over 0.1% of its slots late in 20 of 108 runs (simulated). 0.2.0 had none late.

**Cause.** The survivors granted too much in the eight slots in which they took over. What the dead server had granted for the coming slots was only in their crash test, which lends time back, and not in their queue. And they expected only the usual packets to get ahead of a slot's jobs.

**Fix.** For eight slots after a partner falls silent or restarts, or until it is heard again, its grants count as real work, and later slots' packets count twice (`server/admission/core_ledger.cpp`). The factor is from trials, not from a model.

**Test.** `cases.sim-admit-crash-early-in-surge`, `sim-admit-crash-early-on-any-seed`, which failed on three of its six seeds, and `server.Ledger.ALostPartnersGrantsAreRealWorkUntilItIsHeardAgain`.

**Cost.** None while no partner is silent. A full pool blanks more downlink during the takeover: 1.8% of a 70 ms run, against 0.8% (simulated). The uplink carries as much.

**Tried.** Each row is ten simulated runs of 70 ms, with the crash 7 to 20 ms into the surge. About 19 late slots break the promise.

| change | late slots, in all | most in a run | Mbit/s |
| --- | --- | --- | --- |
| None | 194 | 39 | 7,743 |
| No loans during the takeover | 143 | 36 | 7,767 |
| Never a loan to small blocks | 157 | 58 | 7,691 |
| The lost partner's grants as real work | 87 | 16 | 7,762 |
| Later packets count 1.5 times, always | 2 | 2 | 7,488 |
| The fix | 2 | 2 | 7,788 |

Counting 1.5 times always also refused five times as much with no fault, at 76 sites on eight cores over UDP. On twenty fresh seeds the fix had 15 late slots, and at most 8 in a run.
