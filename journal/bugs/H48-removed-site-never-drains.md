# H48: a running site that is removed by force never drains if a UE leaves meanwhile

**Status:** mended

**Found by** a model that tested the library on real processes, with time stretched 10 times.

**How it showed.** UEs came and went, and the application synced every 0.2 s. After `pool remove --force` the site stayed `draining` with unsafe users, and its other users never ended. No block was lost.

**Cause.** When a UE's last block and its end are synced together, only the `Vacancy` tells the site that the block is safe. A removed site gets no `Vacancy`, so it went on reporting, and the upper node waited for its silence.

**Fix.** The upper node answers a removed site's `Leave` with a `Safe` for that mark, once the user's end is synced. The site repeats the `Leave`, so a lost answer costs only time.

**Test.** `faults.running_site_is_removed_by_force_as_its_ues_leave`.

**Cost.** None.
