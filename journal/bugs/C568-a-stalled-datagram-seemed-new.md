# C568: a test's datagram once seemed not to have waited

**Status:** open

**Found by** a model that ran the live tests on a busy, shared host.

**How it showed.** `live.RuntimeTest.AfterAStallDatagramsComeBeforeTheTimerAndTheDelayIsRecorded` saw a wait of 917 ns, for a datagram that had lain in the socket for 5 ms.

**Cause.** Not known. The time of reading stands in for the kernel's stamp if there is none, or if the host's clock seems to have been stepped within a second. Either would do it.

**Fix.** One way to get no stamp is closed. The kernel turns stamps on and off a while after the first socket asks and the last one closes. The test closed the socket with which it had waited for them before it opened the next, and now keeps it open. It is not known that this was the cause.

**Test.** None is marked, since no trigger is known. The kernel's stamps and the clock belong to the whole host, so a test can only fake their failure, and that would show a guess.

**Tried.** The test then passed 300 times in a row, in one process, and 188 times on a host where no pool kept the stamps on. It also passed 500 times while a hog took half of each CPU in bursts.

**A second model's verdict on the changed test, by reading: as strict.** Only the probe's socket lives longer. The stall of 5 ms and the demand for 4 ms are the same. Stamps are on for the whole host while any socket asks, so with that socket open the kernel would also stamp for a runtime that asked too late. A runtime that never asked still gets no stamp, and fails.
