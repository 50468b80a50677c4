# C8000: a test waited until its host had been up for 35 minutes

**Status:** mended

**Found by** a model that reviewed 0.8.0.

**How it showed.** Two of the three cases of `UpgradeOfCursors` had not ended after 150 s, on a host that had been up for nine minutes. Their limit is 120 s.

**Cause.** The test stamps 0.6.0's state with this host's boot. The clocks in that state count from the boot of the host that wrote it, so on a younger host slot 0 was yet to come.

**Fix.** The test steps all of those clocks by one amount, so that they show the time that they would on their own host now. It demands that each was set.

**Test.** All 13 tests of upgrades pass in a time namespace whose uptime is under three minutes, and these cases take 2 s each. Their demands are the same.

**Cost.** None.

**Option that lost.** A preloaded clock, as in the fault tests. The sanitized builds run this test too, and stand in for the clock themselves.
