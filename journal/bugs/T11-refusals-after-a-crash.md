# T11: after an owner's crash, a tiny pool refuses uplink on an idle link

**Status:** mended, where a quarter of a site's share of the link carries a slot of its blocks

**Found by** the test of V9's long heading, once T5 was mended. A model traced it by reading.

**How it showed.** `size --seconds 0.05` found no size for two sites: 1.3% of PRBs were refused for the link at any rate (simulated). The tutorial's shortened `size` later failed in the same way.

**Cause.** It is the cost of [T5](T5-pair-cut-overgrants.md)'s fix. For about 2 ms a standby cannot tell a dead owner from one that only it does not hear, so it leaves that owner's share of the link alone. In a tiny pool there is no other share, and the dealer may be the one that died.

**Fix.** In a pool with fewer sites than servers, a site brings 1/32 of its uplink share to its standby, and the rest to its owner. The sum is the same whoever is cut off, so grants stay within the link. A lone site had 20 to 42 attempts refused at its owner's crash, and now has none on eight seeds.

A standby that owns a site still gave all of its bytes to the dead dealer. It kept some back only while the last slot had left it over half of what it brought. But idle bytes are dealt out equally, to servers with no site too, so in such a pool it never saw the link as idle.
There it now keeps half of whatever the last slot left it, up to a quarter of what it brought, in both directions. With three sites on eleven servers, 14 of 24 seeds had a slot refused at 1,000 Gbit/s, and 12 at 25. Now none has (simulated).

**What is left.** At 5 Gbit/s, 10 of those 24 seeds still have a refusal, and half as many PRBs are refused as before. The dead owner's share has to stay unused for those 2 ms.

**Test.** `cases.sim-server-owner-dies-in-tiny-pool`, which replaces the marked `faults.size_of_two_sites_from_very_short_runs`, and `sim-server-dealer-dies-in-sparse-pool`.

**Cost.** While a standby is dead and its sites have not moved, 1/32 of their share is unused. In a surge's first slot, up to a quarter of a sparse pool's link is kept back, and that halves with each slot.

**Tried.** The same part in every pool raised the refusals of the stadium's bystanders from 0.09 to 0.11%. Keeping all idle bytes back from a dealer that did not answer for the last slot changed nothing.

**In the pages' tests.** They sized three sites in runs of 0.2 s, which is on the limit: a crash refused over 0.1% on 6 of 24 seeds in 0.4.0, and on 10 of 24 in 0.5.0 before this fix (means of 0.064 and 0.073%, simulated). `docs.tutorial` then found no size. They now play 1 s, as the tutorial's own command does.
