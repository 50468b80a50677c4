# T11: after an owner's crash, a tiny pool refuses uplink on an idle link

**Status:** not a bug

**Found by** the test of V9's long heading, once T5 was mended. A model traced it by reading.

**How it showed.** `size --seconds 0.05` found no size for two sites: 1.3% of PRBs were refused for the link at any rate (simulated). It still finds none on two seeds of six. With 0.2 s or more it found one.

**Cause.** It is the cost of [T5](T5-pair-cut-overgrants.md)'s fix. For about 2 ms a standby cannot tell a dead owner from one that only it does not hear, so it leaves that owner's share of the link alone. In a tiny pool there is no other share.

**Why it is no bug.** Until the site's plans say otherwise, the two cases look the same to the standby, and in one of them the owner is spending the share. So it must refuse, or grants may pass the link, or part of the link must lie idle for good. Promise 5 asks for the first: the refusals are early, and nothing is late or lost.
`size` is right too, since 2 ms are more of a 50 ms run than it allows to be refused.

**Test.** `cases.sim-server-owner-dies-in-tiny-pool`: nothing is late, and the refusals end. It replaces the marked `faults.size_of_two_sites_from_very_short_runs`.

**Tried.** On paper, letting the standby grant a plan that fits its site's share. The owner may have refused those blocks for its cores and lent the share on, so grants could pass the link.

**In the pages' tests.** They sized three sites in runs of 0.2 s, which is on the limit: a crash refused over 0.1% on 6 of 24 seeds in 0.4.0, and on 10 of 24 in 0.5.0 (means of 0.064 and 0.073%, simulated). `docs.tutorial` then found no size. They now play 1 s, as the tutorial's own command does.
