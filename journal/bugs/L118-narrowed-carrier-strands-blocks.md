# L118: narrowing a carrier strands acknowledged blocks

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** The servers were stopped before the site, and a carrier was narrowed from 106 PRBs to 24. The site's acknowledged blocks never came, it never drained, and nothing alerted.

**Cause.** A third copy was decoded by the present configuration, and not by its own. Once that was mended the same steps still stranded 79 blocks: they waited behind an unacknowledged one that was now wider than its carrier, and so was never sent again or given up.

**Fix.** Each kept attempt carries all that is needed to decode it. An open block that is wider than its carrier is given up, by the FAPI site and by the rig's.

**Test.** `faults.carrier_is_narrowed_while_its_site_has_the_last_copies`, `carrier_is_narrowed_below_a_block_that_later_ones_wait_for` and `carrier_of_the_rigs_site_is_narrowed_below_its_open_blocks`.
