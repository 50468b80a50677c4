# L37: an upper node with no record and no store takes joined spares for out

**Status:** mended

**Found by** a model, on real processes (`upgrade_without_map`).

**How it showed.** About 100 blocks were given up before two spares restored them.

**Cause.** The map that a process starts with had every spare out, also those in `joined.json`.

**Fix.** Only spares that are not known to have joined are out.

**Test.** `faults.joined_spare_restarts_while_the_map_is_away` covers the starting map.

**Cost.** None.
