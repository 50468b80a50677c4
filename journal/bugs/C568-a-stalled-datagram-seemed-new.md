# C568: a test's datagram once seemed not to have waited

**Status:** open

**Found by** a model that ran the live tests on a busy, shared host.

**How it showed.** `live.RuntimeTest.AfterAStallDatagramsComeBeforeTheTimerAndTheDelayIsRecorded` saw a wait of 917 ns, for a datagram that had lain in the socket for 5 ms.

**Cause.** Not known. The time of reading stands in for the kernel's stamp if there is none, or if the host's clock seems to have been stepped within a second. Either would do it.

**Fix.** None.

**Test.** None is marked, since no trigger is known.

**Tried.** The test then passed 300 times in a row, in one process.
