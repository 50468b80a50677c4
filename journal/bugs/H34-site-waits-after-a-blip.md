# H34: while its upper node is away, a site stops serving after a jump of the clock or a blip

**Status:** mended, but for the wait after a drain or a stop, which is by design

**With the [ledger](../ledger.md).** A site that was cut off serves on with any server of its roll, restarted or not. After a seal it waits for its upper node, or the alarm could miss a whole run. Nothing is acknowledged meanwhile, and its users carry on afterwards. `faults.servers_restart_while_the_site_is_cut_off_and_its_upper_node_is_away` and `drained_site_is_called_back_while_its_upper_node_is_away` play the two. The rest of this file describes 0.6.0.

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** No ACK until the upper node was back.

**Cause.** A site joins again after 100 ms of silence, and a jump passed for one.

**Fix.** A jump no longer counts as silence (L41). After a real one, a site that does not hear its upper node within 20 ms serves on once servers of two domains, which have run since before, take its plans.
That is sound since [L49](L49-replaced-site-and-an-unaware-server.md): no user is ended until all but one domain refuse the site.

**What is left.** It still waits for its upper node if those servers have restarted meanwhile, and after a drain, as the manual says. The upper node counts on a drained site's starting no block ([W21](W21-drained-shutdown.md)).

**Test.** `faults.jump_of_the_pools_clock_is_no_absence`, `faults.site_is_cut_off_for_a_moment_while_its_upper_node_is_away`, and `model.needs_OLD_BOOTS`.
`custody.Views.ASiteThatWasCutOffTakesNoAckUntilItHasJoinedAgain` asserted the outage itself. `ASiteThatWasCutOffTakesNoWordOfServersThatHaveRestartedSince` takes its place.
`faults.servers_restart_while_the_site_is_cut_off_and_its_upper_node_is_away` shows what is left, and is marked as open.

**Cost.** None.
