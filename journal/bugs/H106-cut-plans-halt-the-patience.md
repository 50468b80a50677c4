# H106: with full memory, a site whose MAC drops blocks without a word is refused for good

**Status:** mended

**Found by** a model that [recorded real processes](../record-check.md), on one seed under three mixes of faults. It had `pool.held_mb: 0.05`. 0.6.0 has the same code, but got through its one run of that seed.

**How it showed.** The MAC resent its newest block first, and gave blocks up without saying so. After the last fault a site had no ACK for 1.5 s, until the run ended. Up to 121 acknowledged blocks stayed on the servers, behind holes.

**Cause.** Those blocks filled the servers' memory, so only giving the holes up could free it. That takes 200 requests, which count only while every refusal is one that waits for a mark. Every 4 ms the site tried the servers again, its plan was cut to the limit, and the blocks that were cut halted the count for 8 ms.

**Fix.** From a refusal for memory until the next ACK, any block above its mark that the site itself refuses waits for the mark.

**Test.** `ru.ManyUsers.BlocksThatAreCutFromAPlanWaitForTheirMarksWhileTheServersMemoryIsFull`.

**Cost.** As the manual says, the older blocks that such a MAC keeps passing over are then given up too, unless it claims them with `will_resend`. None of them had an ACK.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
