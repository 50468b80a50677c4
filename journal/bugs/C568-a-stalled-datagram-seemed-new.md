# C568: a test's datagram once seemed not to have waited

**Status:** open

**Found by** a model that ran the live tests on a busy, shared host.

**How it showed.** `live.RuntimeTest.AfterAStallDatagramsComeBeforeTheTimerAndTheDelayIsRecorded` saw a wait of 917 ns, for a datagram that had lain in the socket for 5 ms.

**Cause.** Not known. The time of reading stands in for the kernel's stamp if there is none, or if the host's clock seems to have been stepped within a second. Either would do it.

**Fix.** One way to get no stamp is closed. The kernel turns stamps on and off a while after the first socket asks and the last one closes. The test closed the socket with which it had waited for them before it opened the next, and now keeps it open. It is not known that this was the cause.

**Test.** None is marked, since no trigger is known.

**Tried.** The test then passed 300 times in a row, in one process, and 188 times on a host where no pool kept the stamps on.
