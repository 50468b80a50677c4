# W46: servers that are retired while a site and its upper node are off count as failed

**Status:** mended: it still pages, and no longer says lost

**With the [ledger](../ledger.md).** An upper node that was away cannot know that the servers drained in the boots of the site's roll. It pages that a loss cannot be ruled out, counts no block as lost, and `ranpool pool accept` clears it. `faults.two_servers_are_retired_while_a_site_and_its_upper_node_are_off` plays it. The rest of this file describes 0.6.0.

**Found by** a model that checked its own record on real processes. It is the rest of [W33](W33-drains-beside-an-absent-site.md), and 0.5.0 has it too.

**How it showed.** A site was off, and its upper node was stopped or could not sync. Two servers were drained, removed and stopped. At the site's return each user got a gap of unknown length, with the alarm, in 4 plays of 4.

**Cause.** Only the upper node closes a view, and a server reports that it is drained without that.

**Fix.** None, for lack of time. Drain servers while the upper nodes run and sync.

**Test.** `faults.two_servers_are_retired_while_a_site_and_its_upper_node_are_off`, which is marked as open.

**Cost.** None.
