# L842: a site that is put back with its memory hides a loss

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, with the upper node off and the servers destroyed, a site's state and its age were put back through a mapping, which stands in for a snapshot. Acknowledged blocks were lost, and nothing paged. It did not show with the age left alone.

**Cause.** The word that [tells old state apart](L406-old-state-serves-at-once.md) goes back too, and the upper node trusts the site alone.

**Fix.** None.

**Tried.** A site's word settled no earlier run. The marked test then passed, but only because its stand-in restarts the site. A real snapshot goes on in the same run, and would still hide the loss. By reading, it would also page after every crash of a whole pool, which loses nothing. So that was undone. A full fix has to page whenever two domains restart while a site is unheard, or acknowledge nothing without the upper node.

**Test.** `faults.site_is_put_back_with_its_memory`, which is marked.
