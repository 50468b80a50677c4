# L88: a block that changes its size or MCS across a site's restart has no usable third copy

**Status:** mended

**Found by** a model that tested on real processes, with time stretched 10 times.

**How it showed.** A MAC came back with another MCS for its open blocks, and they passed. After the servers and the upper node were lost, 202 to 235 of about 270 acknowledged blocks did not come.

**Cause.** Only the life that had sent a block knew its size. A server rejects a record of mixed sizes.

**Fix.** A new life takes sizes from the kept samples, so the PDU gets `error_indication`.

**Test.** `faults.mac_changes_the_mcs_of_open_blocks_at_a_restart`.

**Cost.** None.
