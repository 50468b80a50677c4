# L842: a site that is put back with its memory hides a loss

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, with the upper node off and the servers destroyed, a site's state and its age were put back through a mapping, which stands in for a snapshot. Acknowledged blocks were lost, and nothing paged. It did not show with the age left alone.

**Cause.** The word that [tells old state apart](L406-old-state-serves-at-once.md) goes back too, and the upper node trusts the site alone.

**Fix.** None. A snapshot from between a crash and the next start [leaves the same bits](../what-no-pool-can-tell.md) as a site that was down while its servers were lost.

**Built and undone.** A host that is put back while its site runs has skipped slots. So a site that skipped 100 ms told its upper node, which let only the servers vouch for that span. That paged for the loss, but also [after harmless stalls](V1706-pause-pages-beside-dead-servers.md). It first needs servers that still vouch after a stall, and a roll that drops long-dead ones.

**Tried.** A site's word settled no earlier run. The marked test then passed. By reading, it would also page after every crash of a whole pool, which loses nothing. So that was undone.

**Test.** `faults.site_is_put_back_with_its_memory` and `faults.site_may_have_been_put_back_as_it_ran`, which are marked.
