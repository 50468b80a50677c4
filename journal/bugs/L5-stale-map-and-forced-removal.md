# L5: a stale map, or the forced removal of a live site, drops blocks

**Status:** mended

**Found by** a model, on real processes (`stale-map.sh`, `known-forced-removal`).

**How it showed.** Up to 2,031 acknowledged blocks were dropped, and the upper node exited with 0.

**Cause.** The upper node ended users on silence and its own map, and nothing stopped further ACKs.

**Fix.** The [proof by views](../views.md) mends the stale maps. For a removed site, the question about its users is also a fence: a server that has been asked refuses plans and fresh copies from before the removal, and answers only once the site's open slots are over. A vouch repeats that to a server that restarts.

**Test.** `tests/faults/test_stale_map.py`, `custody.RemovedWhileItRuns.*`, and `model.needs_SERVER_FENCE`.

**Cost.** A removed site that runs gets no answers from servers. If two servers restart while the upper node and the map are away, and that site has heard servers throughout but neither the map nor its upper node, it can still get ACKs. That takes a false `--force`, and is [L86](L86-fence-of-a-removed-site-is-forgotten.md).
