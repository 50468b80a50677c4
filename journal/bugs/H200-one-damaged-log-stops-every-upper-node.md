# H200: one site's damaged log stopped every upper node

**Status:** mended, and never released

**Found by** a model that changed one bit of a dead upper node's log in shared storage, on real processes.

**How it showed.** The second node took the site, read the log and exited with 2. The third took all sites and did the same. No site had delivery or downlink.

**Cause.** Whatever the application threw ended the node, as was right while a node read only its own sites' ledgers.

**Fix.** A node gives another's site back if reading its ledger throws, logs the cause, and pages. `DurableApplication` reports such a failure only from `ledger`, which names the site. The site's last node still exits.

**Test.** `faults.damaged_log_of_one_site_stops_no_other_upper_node`.
