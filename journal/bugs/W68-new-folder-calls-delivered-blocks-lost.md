# W68: an upper node in a new folder calls delivered blocks lost

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** It called 19,331 blocks lost, of which 19,270 had been delivered, and blamed a site.

**Cause.** It could not tell an empty state from a loss.

**Fix.** A ledger that began empty beside a site that has users says so. It pages as `ledgers_behind`, and counts the earlier numbers as `earlier_blocks`, not as lost.

**Test.** `faults.upper_node_in_a_new_folder_calls_no_delivered_block_lost`.
