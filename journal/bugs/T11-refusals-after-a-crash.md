# T11: after an owner's crash, a tiny pool refuses uplink on an idle link

**Status:** open

**Found by** the test of V9's long heading, once T5 was mended. A model traced it by reading.

**How it showed.** `size --seconds 0.05` found no size for two sites: 1.3% of PRBs were refused for the link at any rate (simulated). With 0.2 s or more it finds one, and 0.3.0 passes that step with 0.05 s.

**Cause.** It is the cost of [T5](T5-pair-cut-overgrants.md)'s fix. For about 2 ms a standby cannot tell a dead owner from one that only it does not hear, so it leaves that owner's share of the link alone. In a tiny pool there is no other share.

**Fix.** None. T5 made admitted slots late, which is worse than a refusal, so its fix stays.

**Test.** `faults.size_of_two_sites_from_very_short_runs`, which is marked. It has the first workload of the heading's test, which now plays 0.2 s.

**Tried.** On paper, half a share for each of the two. An owner cannot know of a one-way cut, so grants could pass the link.
