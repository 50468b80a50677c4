# L20: a replaced server that returns gives proof as if it had run throughout

**Status:** mended, under the assumption that one host at a time has the address

**Since the ledger.** No proof drops a block, so every copy that is left comes, late if need be. While two hosts have one address, the first can still pass for a witness. Blocks that no spool had yet are then lost with their site, with no page. The two `faults.server_runs_twice_*` wait for the spools before the power cut, and then for every block. The rest of this file describes 0.6.0.

**Found by** a model, on real processes (`replaced_server_vouches`).

**How it showed.** About 490 blocks were dropped in silence, though a spool had them.

**Cause.** A vouch never lapsed.

**Fix.** A server from a new folder holds nothing until the upper node or two other domains know of it ([lineages](../lineages.md)), and servers pass on what they know with each answer. So whoever could vouch beside the old server gives it away.
With two domains it waits 250 ms instead. By then the old server has noticed that it hears nobody: after 100 ms its answer proves nothing while another domain is silent, and after 250 ms it counts as harmed.

A virtual machine that is started again from the same disk, while the first still runs, is to everyone a reboot, which must serve with no upper node (P40). Only those timers cover it, and they had two holes. The second copy served at once, within the first 100 ms. And the first did not count as cut off while it heard any site, or its own rack.
Now every start of a server waits for its upper node, for two other domains, or for 100 ms. Only an upper node or another domain holds the timer of 100 ms off.

**What is left.** The first copy keeps hearing a third domain, or another site's upper node, beyond a split. The site and the second holder are then silent to it, just as when they and the upper node have lost power, and that must lose nothing and name no gap (P17).
Counting only the site and its own upper node would close it. But after every long absence of an upper node, one dead server would then keep a rebooted site's users from ending.

**Test.** `faults.replaced_server_returns_after_a_power_cut`, `faults.both_holders_are_replaced_*`, `custody.UpperNode/ReplacedServer.*`, `custody.Replacement.*`, and `model.lineages_*`.
The test that was marked expected service from a server that rightly stops, since the other had heard its replacement. It now installs that one anew, and a second test replaces both at once.
`faults.server_runs_twice_and_the_first_keeps_hearing_another_site` has both holes. `_another_domain` shows what is left.

**Cost.** While the upper node is away, a server with a new disk is of no use unless two other domains run, and in a pool of two domains for 250 ms ([H55](H55-new-server-waits-for-two-domains.md)).
A restarted server holds nothing for a round trip, or for 100 ms if its upper node is away and fewer than two other domains run. In a pool of two, if the upper node and one domain were away together for 100 ms, a rebooted site's orphans end only once that domain is back or removed.
A server that hears nobody for 250 ms, another domain's restart, and a site's reboot together give a gap of unknown length that may be false.

**Tried.** Counting every absence of 100 ms as harm. 5 of 150 drawn schedules then named a false gap.
