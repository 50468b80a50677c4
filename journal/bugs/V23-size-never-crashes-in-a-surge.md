# V23: `size` plays no crash within a surge

**Status:** mended

**Found by** a model that read `size`, and shown by another.

**How it showed.** For 12 sites with a surge of 60 ms, the answer "survives any one server" held on 20 of 20 fresh seeds with a server lost from the start, and on 13 of 20 with one killed in the surge (simulated). The others refused 0.11 to 0.35% of PRBs. Two more servers and a faster link held on all 20.

**Cause.** The loss came before any event, unless the scenario had a kill of its own. Taking over in a peak needs more room than having been without the server.

**Fix.** Three runs in seven lose their server or rack in the first half of a surge, or at a row of the trace, drawn by its PRBs. Only as many final runs may fail as 1 in 20 of those.

**Test.** `sizing.Trials.CrashBeforeEverySurgeAndWithinEach`. Five small networks (surges and traces, early and late, one with racks and one with TDD) were sized with the defaults. Each answer held on 20 of 20 fresh seeds with a server or rack lost from the start.
With the crash inside the peak they held on 17, 18, 18, 17 and 18 of 20. The other runs refused 0.14 to 0.5% of PRBs in 0.2 s, and broke no promise. So 26 final runs in a peak do not assure 19 of 20 there; `--runs` gives more.

**Cost.** Answers for surges and traces are larger, and take longer to find.

**Tried.** Allowing 1 in 20 of all final runs to fail. With `--runs 24` that answer held on 16 of 20.
Crashing anywhere in the first half of a trace missed its peak: two answers held on 14 and 15 of 20.
