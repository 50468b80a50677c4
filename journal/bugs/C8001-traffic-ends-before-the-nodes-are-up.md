# C8001: a test's traffic ended whether or not its nodes were up

**Status:** mended

**Found by** CI, under ThreadSanitizer. A model found the cause.

**How it showed.** `Upgrade.AConfiguredFolderCarriesTraffic` met its time limit.

**Cause.** The traffic in 0.1.0's folder lasts 1.2 s on the wall, so a slow start left nothing to deliver. `eventually` counted only tries, and each of those read six files, so it outlasted the test and gave no reason.

**Fix.** The traffic goes on until both sites have aired and ten blocks are delivered. `eventually` also ends by the clock. A stop waits until each node catches the signal, and names a node that does not end. This is taken from a refused submission.

**Test.** That one. It still demands ten blocks and status 0 of every node, and now an aired slot of each site.

**Cost.** None.
