# V1706: a site's pause pages if two servers died long before

**Status:** mended

**Found by** a model that tested the fix of L842 on the real programs. That fix caused it.

**How it showed.** Two of five servers were killed in turn. After 1.7 s the site paused for 0.15 s, and `RanpoolLossNotRuledOut` fired until it was accepted. No block was lost. A pause of the whole pool paged too, since its servers then take new lives.

**Cause.** Only the roll's servers can vouch for a pause, and a silent server stays in the roll until it is removed.

**Fix.** The page for a pause is undone, and [L842](L842-snapshot-of-a-sites-memory.md) raises a ticket instead. A page after each stall of a host would teach operators to accept real ones.

**Test.** `faults.site_pauses_long_after_two_servers_died` and `faults.whole_pool_pauses_with_no_page`.

**Cost.** L842.
