# S554: one site's key deafens the other sites of its process, and outlasts its revocation

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** One datagram in each server's name, with a higher life, ended a neighbour's service. A site that claimed the highest life was also never heard again under its new key.

**Cause.** The table of senders was the process's, and nothing in it, or in `Incarnations`, depended on the key.

**Fix.** [The gate](../one-gate.md) has a table for each receiver. When a site's key is replaced outright, both forget the lives that were claimed under the old one.

**Test.** `faults.sites_key_deafens_no_other_site_of_its_process`, `faults.revocation_ends_the_highest_life_that_a_key_claimed` and `ops.Ages.*`.

**Cost.** 8 MB of address space for each site of a process, little of which is touched.
