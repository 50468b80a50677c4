# L80: a joined site that an emptied store lacks counts as removed

**Status:** mended

**Found by** a model that tried the fix of [L76](L76-emptied-store-passes-for-whole.md), on real processes.

**How it showed.** The office lost its servers' disks and etcd, while a site with third copies was cut off. The sites were added again one at a time. The first command ended the other site's users, and 61 to 117 acknowledged blocks were named as lost, in 3 plays of 3.

**Cause.** L76's rule was only for servers.

**Fix.** It is for sites too.

**Test.** `faults.sites_are_added_to_an_emptied_store_one_at_a_time`.

**Cost.** A joined site that is dead must be added to such a store, and then removed, before its users end.
