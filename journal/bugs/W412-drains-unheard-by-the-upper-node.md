# W412: servers that are retired while a site and its upper node are off page for no loss

**Status:** mended

**Found by** a model that checked its own record on real processes, as [W46](W46-drains-while-the-upper-node-is-away.md).

**How it showed.** A site had lost power, and its upper node was stopped. Two servers were drained, removed and stopped. `RanpoolLossNotRuledOut` then stood until it was accepted. Nothing was lost, and nothing was called lost.

**Cause.** A drain counts only for the boot that drained, and only the server's own word to the upper node names that ([L409](L409-later-drain-hides-a-loss.md)).

**Fix.** The server's report to the map names the boot that drained, and [its heirs](L1000-heir-of-a-drain-hides-a-loss.md). An upper node that has not heard the server takes that for its word. A map without it opens as before.

**Test.** `faults.two_servers_are_retired_unheard_and_nothing_pages`. If the two crash before they drain, it still pages: `faults.two_servers_crash_and_are_retired_while_a_site_and_its_upper_node_are_off`.
