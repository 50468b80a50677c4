# L842: a site that is put back with its memory hides a loss

**Status:** open for a snapshot in which the site does not run, and otherwise mended

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, with the upper node off and the servers destroyed, a site's state and its age were put back through a mapping, which stands in for a snapshot. Acknowledged blocks were lost, and nothing paged. It did not show with the age left alone.

**Cause.** The word that [tells old state apart](L406-old-state-serves-at-once.md) goes back too, and the upper node trusts the site alone.

**Fix, in part.** A host that is put back while its site runs has skipped slots. So a site that skips 100 ms tells its upper node, which lets only the servers vouch for that span. Until the ledger has that, the host keeps no age, so a crash does not hide it. `faults.site_may_have_been_put_back_as_it_ran*` show that with a pause, which leaves the same bits. No real snapshot was played.

**Cost.** A pause or a jump of time of 100 ms pages if two failure domains restart meanwhile.

**What is left.** A snapshot from between a crash and the next start shows no skip. It [leaves the same bits](../what-no-pool-can-tell.md) as a site that was down while its servers were lost.

**Tried.** A site's word settled no earlier run. The marked test then passed. By reading, it would also page after every crash of a whole pool, which loses nothing. So that was undone.

**Test.** `faults.site_is_put_back_with_its_memory`, which is marked.
