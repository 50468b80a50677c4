# H24: the upper node ignores a map that has gone back, in silence

**Status:** mended

**Found by** a model, on real processes (`growth_keeps_old_map`).

**How it showed.** A site stayed joining, with no log line.

**Cause.** The follower knew only this life's reads, and growth meant deleting the map.

**Fix.** A grown pool keeps its map. The follower is told the saved version, and logs what to do about a store with less.

**Test.** `membership.Stores/StoreTest.AStoreThatIsBehindAnEarlierLifeIsNotObeyedEither`.

**Cost.** A map that was deleted needs `ranpool pool advance`. The script that found it deletes it and does not advance it, so its removed site stays out, as the log now says.
