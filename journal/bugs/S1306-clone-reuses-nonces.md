# S1306: a clone of a running node uses its nonces again

**Status:** mended

**Found by** a model that compared the manual's limits with its known issues.

**How it showed.** Three forks of one process each sealed a datagram. The sum of the three passed the keyed check, though nobody had sealed it.

**Cause.** A node draws its salt once at its start, and a snapshot of its memory has that salt and the count. AES-GMAC does not bear a repeated nonce.

**Fix.** Each GMAC is [encrypted under a second subkey](../keyed-check.md#clones). Key files are unchanged.

**Test.** `node.SealTest.ClonesThatRepeatANonceLetNobodyForge`.

**Cost.** 20 to 30 ns for each datagram, at each end, with warm caches.
