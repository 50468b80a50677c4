# W40: a removed server that still runs keeps a dead site's view open

**Status:** mended

**Found by** a model that tested the core on real processes.

**How it showed.** A site lost power with blocks above its marks. One of their holders was drained and removed, and left running. Two other servers restarted in turn. When the site booted, the upper node raised the alarm for a loss with nothing lost, in 2 plays of 2.

**Cause.** The servers closed no view while a removed server held any block, and a drained server keeps its blocks.

**Fix.** A removed server's copies count for nothing, like a drained one's, and each needs two on servers in service. The [model](../views.md) has the new rule.

**Test.** `faults.servers_restart_in_turn_beside_a_dead_site_and_a_removed_server_that_runs`, and `model.holds`.

**Cost.** None.
