# H2003: a server that joins as the store goes away is not used

**Status:** mended

**Found by** a model, in a run of the full CI.

**How it showed.** `faults.joined_spare_restarts_while_the_map_is_away` got no ACK for 60 s. It had stopped etcd 8 ms after the spare's start, and then killed two of the three other servers.

**Cause.** It is the price of [L2410](L2410-backup-lacks-a-server.md)'s fix. A site is told of a new server only once the store has a turn for that, and the upper node takes that turn when it first hears the server.

**Fix.** By [the rule of confirmed changes](../confirmed-changes.md), a server is ready only when each running site has confirmed a roll that has it. Until then its `/readyz` and its log name the site. L2410's fix stays, so a server still needs the store to join. But one that is ready needs it no more.

The ledger could instead note a server at its `add`. That was not built. It needs a state between "never used" and "restarted" in the stored roll, and it only moves the window, since the store can go between the `add` and that turn too.

**Test.** `faults.joined_spare_restarts_while_the_map_is_away` is unmarked. It waits for the spare's `/readyz`, as the manual tells an operator to, and then stops etcd at once. Its looser twin, which looked into the store and let the pool serve on, is deleted.

`faults.spare_serves_though_the_map_goes_away_as_it_joins` demanded that a site use a server which the store has never recorded, and that is L2410's loss. `faults.spare_is_ready_only_once_it_serves_without_the_map` has its faults, demands that the spare is not ready and names the site, and then makes the old demand from the moment that it is ready.
