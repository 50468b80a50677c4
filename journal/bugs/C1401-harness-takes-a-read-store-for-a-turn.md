# C1401: the harness takes an upper node for accepted before it has judged its ledger

**Status:** mended

**Found by** a model that ran the fault tests of adoption.

**How it showed.** `faults.page_stays_accepted_after_empty_storage_is_adopted` failed in 8 plays of 13 on a busy host, since `start_adopting` said that an empty ledger had not been refused.

**Cause.** The harness waited for `awaits_turn` to end. With shared storage it ends once the node has read the store, and the sites are then taken one by one. A node now writes its refusal to the store before it exits, so the harness often looked in between.

**Fix.** The harness waits until the node holds a site or has exited. The test's assertions are unchanged.

**Test.** The same.

**Cost.** None.
