# H101: synced blocks stay held while their drained site is off

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** After a planned stop the servers read old blocks back from their spools, and held, copied and spooled them for as long as the site stayed off.

**Cause.** The upper node confirmed nothing below a cursor until the site had shown a number that high.

**Fix.** A copy that the ledger lists is confirmed on the ledger's word alone.

**Test.** `faults.synced_blocks_of_a_drained_site_that_is_off_are_freed`.
