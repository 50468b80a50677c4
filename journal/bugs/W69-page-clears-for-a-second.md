# W69: the page for a silent site clears for a second when the site returns

**Status:** mended

**Found by** a model that ported the fault tests to the [ledger](../ledger.md). No release had it.

**How it showed.** The log said that a loss was no longer in question, though nothing had settled. It paged again a second later.

**Cause.** The second that a replaced run is given to settle began anew, though the page stood already.

**Fix.** A page that stands needs no such second.

**Test.** `faults.servers_restart_in_turn_beside_a_dead_site_and_a_removed_server_that_runs`.
