# H100: a drained and removed site waits for a server that holds nothing of it

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** After a planned stop of the pool, one drained server that was off left the removed site's users waiting for good, which paged. Added again, the site got no ACK.

**Cause.** Each start of the upper node took the site's empty places for orphans, and asked for a proof that needed that server.

**Fix.** The ledger has the site's seal and its users' ends, so a later start asks nothing. New users wait for no census.

**Test.** `faults.removed_site_waits_for_no_server` and `removed_site_is_added_again_beside_a_drained_server`.
