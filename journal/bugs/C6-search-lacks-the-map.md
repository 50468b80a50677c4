# C6: no schedule changes the map, and no test mixes versions

**Status:** mended

**Found by** a model, by reading.

**How it showed.** The search had passed every release in which a stale map lost data.

**Cause.** The simulator had no follower of the map and no filter for replays.

**Fix.** It has both, and `--kinds stale` draws changes of the map: see [views](../views.md). It has one process for each node, so `custody.Seeds/ReplacementSearch` tells the stories of replaced servers and sites, and of a running site that is removed by force, on the tests' stage. Spin checks replacement in `views.pml`, and joining, removal and replacement together in `joining.pml`.

Those stories now also replace the upper node, reboot a replaced host and wipe servers. One application stands for both of an upper node's, so they show no block that goes to the wrong one.
`faults.server_hears_nodes_of_an_earlier_release` sends a server what 0.4.0's nodes sent. No two releases share a protocol yet, so none are run together.

**Test.** 600 stories held, of which the tests keep 24. With the rules for a replaced or removed node taken out, 7 of those 24 failed. In the simulator, 5,000 `stale` and `disasters` schedules from seed 970000000 held.

**Cost.** None.
