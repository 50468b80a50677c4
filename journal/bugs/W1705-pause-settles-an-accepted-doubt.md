# W1705: a later doubt erases one that was only accepted

**Status:** mended

**Found by** a model that tested the fix of L842 on the real programs.

**How it showed.** A page was accepted, and the site later paused for 0.15 s. Its users then ended as settled, though the pool could not know that they had all their blocks.

**Cause.** Run 0 of a ledger stands for unknown runs, and keeps the operator's word. Four places opened it again by overwriting it whole.

**Fix.** A pause [no longer opens it](V1706-pause-pages-beside-dead-servers.md). The other three places share one function, which keeps that word.

**Test.** Those of V1706 show that a pause opens no doubt. The other three places were found by reading, and have none.

**Cost.** None.
