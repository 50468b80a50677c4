# W2002: a map that came during a site's stop cut it short

**Status:** mended

**Found by** a model, which repeated CI's live tests.

**How it showed.** In `membership.PoolCommand.GrowsUnderLoadByServersAndSitesThatBringTheirAddresses`, a restarted site exited with 1 in a plain stop of all nodes, and said that its application may not have synced its blocks. It had stopped 20 ms after its store came back, with time stretched 25 times. This was seen once.

**Cause.** It was found by reading, and fits the log. A map's order to serve replaced the order to stop, and the stopping thread gave that again up to 5 ms later. If a slot fell between the two, a site that had sealed its run began a new one. A site that waits to join counts as quiet, so it then stopped at once, without waiting for the application's sync.

**Fix.** An order to serve does not replace the order to leave while the process is stopping, and the repeating of that order is deleted. The same holds for a drain that is called off during a stop.

**Test.** `operate.Lingering.AnOrderToServeDoesNotCallOffASitesStop` now allows no moment in which the site is to serve. `operate.Lingering.ADrainThatIsCalledOffDuringAStopEndsOnlyAfterIt` is new. Both fail without the fix.

**Cost.** None.

**A second model's verdict on the changed test, by reading: stricter.** It demands at once what it used to wait for.
