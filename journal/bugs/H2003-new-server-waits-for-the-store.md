# H2003: a server that joins as the store goes away is not used

**Status:** open

**Found by** a model, in a run of the full CI.

**How it showed.** `faults.joined_spare_restarts_while_the_map_is_away` got no ACK for 60 s. It had stopped etcd 8 ms after the spare's start, and then killed two of the three other servers.

**Cause.** It is the price of [L2410](L2410-backup-lacks-a-server.md)'s fix. A site is told of a new server only once the store has a turn for that, and the upper node takes that turn when it first hears the server.

**Fix.** None. L2410's fix stays, since it ends a loss with no page, and this loses nothing. The ledger could note a server at its `add`, when the store is known to be there. That needs a state between "never used" and "restarted" in the roll, or such a server would page for a site's harmless reboot. It was not built.

**Test.** `faults.spare_serves_though_the_map_goes_away_as_it_joins` is marked, and shows it every time. The test that found it meets this window by chance. It is unchanged, and marked too. `faults.recorded_spare_restarts_while_the_map_is_away` waits for the turn first, and must pass. A second model judged that one to be looser than the old test, which was not wrong. So CI demands less here than it did, until this bug is mended.
