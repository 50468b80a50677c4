# W510: a pool that is stopped twice in a row may say that a loss cannot be ruled out

**Status:** mended before any release had it

**Found by** a model that played [random changes of cells](../cell-ids.md).

**How it showed.** In 1 of 10 runs of 20 changes, the upper node logged that line as it stopped. The pool had also been stopped 0.5 s of air time before. Nothing was lost, and 12 repeats of that seed's first 12 changes did not show it.

**Cause.** By reading, it is what [W70](W70-stop-of-all-nodes-pages.md) left. A site cannot seal while an acknowledged block waits behind an open one. Its run is then unsettled when all servers have restarted, and an upper node that stops with such a run says so. Two such stops give the same line with no change of cells. 0.7.0 does not, since it did not judge at a stop. The first run's logs were not kept whole, so it is not certain that this was its cause.

**Fix.** A stop raises no page if the site's present run has the memory of all unsettled runs, and so their third copies. The same rule already decides whether its closed roll settles them.

**Test.** `faults.pool_is_stopped_twice`.
