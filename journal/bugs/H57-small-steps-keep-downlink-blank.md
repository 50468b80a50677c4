# H57: after a large step of its host's clock, frequent small ones keep a site's downlink blank

**Status:** mended

**Found by** a model, in three tests that failed when their host's clock really was stepped so. It repeated that on the real programs with a mock of the clock.

**How it showed.** Every host stepped 49 ms ahead, and 5 us more each millisecond (stretched 100 times). From then on the downlink was blank: 672 of 1,267 slots. The large step alone cost 20, and the small ones alone 2. No release has the bug.

**Cause.** [W13](W13-suspended-host.md)'s fix. A site airs nothing until a round of pings has ruled out a pause, and each further step dropped that round.

**Fix.** While such a round is due or under way, the site leaves further steps for its end. The gate counts them meanwhile, and the round rules out only those from before it.

**Test.** `sim.Clocks/AllHosts.AirOnWhileSmallStepsFollowALargeOne`. `ru.Gate.AnAnswerRulesOutOnlyTheStepsBeforeItsPing` guards W13.

**Cost.** In such a round, a small step is followed up to about 2 ms later.
