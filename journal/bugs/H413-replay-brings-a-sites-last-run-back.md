# H413: a replay brings a site's last run back, again and again

**Status:** mended before any release had it

**Found by** the search (`--kinds ledger`), at seed 78014788.

**How it showed.** After a restore of the application and 39 ms of replayed datagrams, a site had no uplink for over 1.5 s (simulated).

**Cause.** A site whose [warrant](../warrants.md) is withdrawn begins a new run without sealing the last. Replays of that one took the present run's place, and the real one took it back, until the site's ration of new runs was used up.

**Fix.** The upper node ignores another run's notice from the same process, unless it is of a later slot. Each notice now has the site's warrant, so a site that holds a wrong one is always told.

**Test.** `tests/search/fixed/replayed-run-78014788.yaml`.
