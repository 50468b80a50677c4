# L120: an empty ledger beside a rebooted site does not always page

**Status:** mended

**Found by** a model that ported the fault tests to the [ledger](../ledger.md). No release had it.

**How it showed.** A site and its application lost their disks, with the map's store. In one play the upper node delivered five blocks in doubt, and raised no alarm.

**Cause.** A server's copy came before the first census. With no earlier run in the ledger, its user was ended at once as settled, and the gap then accounted for what the servers had freed.

**Fix.** A user attaches only in a run that some ledger has synced. So a copy whose user attached in a run that this ledger never had shows that it is behind, which pages.

**Test.** `faults.upper_node_crashes_before_it_logs_a_loss` found it, and `upper.Turns.ACopyShowsThatTheLedgerWasLostTogetherWithTheStore` forces the order.
