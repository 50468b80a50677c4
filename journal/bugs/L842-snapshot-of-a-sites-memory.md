# L842: a site that is put back with its memory hides a loss

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, with the upper node off and the servers destroyed, a site's state and its age were put back through a mapping, which stands in for a snapshot. Acknowledged blocks were lost, and nothing paged. It did not show with the age left alone.

**Cause.** The word that [tells old state apart](L406-old-state-serves-at-once.md) goes back too, and the upper node trusts the site alone.

**Fix.** None was tried, for lack of time. The pool could page whenever both holders are lost while the upper node is away, or acknowledge nothing meanwhile.

**Test.** `faults.site_is_put_back_with_its_memory`, which is marked.
