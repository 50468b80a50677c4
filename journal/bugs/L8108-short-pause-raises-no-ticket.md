# L8108: a skip of under 100 ms raises no ticket

**Status:** open

**Found by** a model that read the fix of [L842](L842-snapshot-of-a-sites-memory.md).

**How it showed.** In a unit test a site paused for 50 ms while all servers restarted, and `RanpoolSiteVouchesAlone` was not raised. Blocks are lost only if its host was saved, served on and was put back with its memory within that time, which the third assumption excludes.

**Cause.** A site reports only skips of 100 ms or more.

**What was weighed.** A lower limit only moves the case, since an ACK fits into one slot. A busy host skips single slots all the time, so without a limit each failure of two domains would raise the ticket. Neither was built.

**Test.** `custody.OwnWord.RaisesATicketForAShortPause`, which is marked.
