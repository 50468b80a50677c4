# S1306: a clone of a running node uses its nonces again

**Status:** open

**Found by** a model that compared the manual's limits with its known issues.

**How it showed.** By reading. Two seals with one nonce let whoever sees both forge AES-GMAC under that key.

**Cause.** A node draws its salt once at its start, and a snapshot of its memory has that salt and the count.

**Fix.** None was tried. A MAC that bears a repeated nonce would end it.

**Test.** None, since it takes a copy of a running process.
