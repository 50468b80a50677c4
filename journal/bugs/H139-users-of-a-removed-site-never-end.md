# H139: a removed site's users never end, if a backup is from before the site joined

**Status:** mended

**Found by** `faults.joined_site_is_forced_out_of_a_restored_store_beside_a_new_folder`, which failed about one play in six.

**Cause.** The restored ledger knew nothing of the site, and learnt of its users only from blocks that servers still held. If all had been freed, it paged rightly, but never told the application that those users had ended.

**Fix.** For a site that is out of the pool, what the servers have freed names its users too.
