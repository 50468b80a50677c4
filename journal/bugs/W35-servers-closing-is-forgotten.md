# W35: an upper node's restart forgets the view that the servers closed

**Status:** mended

**Found by** a model, on real processes.

**How it showed.** Two servers were drained and removed while a site was off, and the upper node was restarted. At the site's return each user got a gap of unknown length, in 2 plays of 2.

**Cause.** Only the upper node's memory had that version.

**Fix.** The servers keep it for its next life, as they keep the site's.

**Test.** `faults.upper_node_restarts_after_two_servers_were_removed_while_a_site_was_off`.

**Cost.** Four bytes in a Vouch and in a Holding (protocol 8).
