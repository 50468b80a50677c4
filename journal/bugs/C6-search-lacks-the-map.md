# C6: no schedule changes the map, and no test mixes versions

**Status:** open

**Found by** a model, by reading.

**How it showed.** The search had passed every release in which a stale map lost data.

**Cause.** The simulator had no follower of the map and no filter for replays.

**Fix.** It has both, and `--kinds stale` draws changes of the map: see [views](../views.md). It has one process for each node, so `custody.Seeds/ReplacementSearch` tells the stories of replaced servers and sites, and of a running site that is removed by force, on the tests' stage. Spin checks replacement in `views.pml`, and joining, removal and replacement together in `joining.pml`.

What is open: no search replaces an upper node, and no test mixes versions.

**Test.** 600 stories held, of which the tests keep 24. With the rules for a replaced or removed node taken out, 7 of those 24 failed. In the simulator, 5,000 `stale` and `disasters` schedules from seed 970000000 held.

**Cost.** None.
