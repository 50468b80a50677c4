# L20: a replaced server that returns gives proof as if it had run throughout

**Status:** open

**Found by** a model, on real processes (`replaced_server_vouches`).

**How it showed.** About 490 blocks were dropped in silence, though a spool had them.

**Cause.** A vouch never lapsed.

**Fix.** If any peer remembers the replacement, the server stops, as in L2. Otherwise the server knows that it heard nobody. After 100 ms of that its answer proves nothing while another domain is silent, so the copy that is left is waited for. After 250 ms it counts as harmed: always for a later life of the upper node, and otherwise if another domain is harmed too.

What is open: if nobody remembers the replacement and no copy is left, no gap is named after an absence of under 250 ms, or if both holders were replaced and an upper node that ran throughout heard neither replacement. An absence of under 100 ms is not noticed at all.

**Test.** `faults.replaced_server_returns_after_a_power_cut`, `custody.UpperNode/ReplacedServer.*`, and `model.needs_LAPSE`. `faults.both_holders_are_replaced_and_return_unknown_to_the_upper_node` is marked as open.

**Cost.** A server that hears nobody for 250 ms, another domain's restart, and a site's reboot together give a gap of unknown length that may be false. In a pool of two servers, the loss of all other hosts at once does.

**Tried.** Counting every absence of 100 ms as harm. 5 of 150 drawn schedules then named a false gap. No node can tell those runs from a replacement, so either limit only chooses which error is rarer.
