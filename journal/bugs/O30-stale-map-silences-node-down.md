# O30: one node's stale map silences `RanpoolNodeDown`

**Status:** mended

**Found by** a model, by reading the rules.

**How it showed.** A spare was added while one node could not read the map, and that node went on exporting it in `ranpool_spare`. On such series, `promtool` raised no alert when the new member was down.

**Cause.** Any one node's word that a member is a spare was enough.

**Fix.** Only the nodes with the highest `ranpool_map_version` count.

**Test.** `PrometheusTest.TheRulesFireWhenTheyShould`.

**Cost.** None. If only the dead node had the newest map, the older one still decides.
