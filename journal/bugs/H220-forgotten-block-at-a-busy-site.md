# H220: a forgotten block held its user for as long as a busy site's credit was short

**Status:** mended, and never released

**Found by** a model, as what the mending of [H202](H202-credit-stays-short-at-an-idle-site.md) had left.

**How it showed.** A MAC drops a block without saying so. Its UE's later blocks are acknowledged, and are not delivered until the overload ends.

**Cause.** No request counted against an unscheduled block while the credit was short, since the block might be waiting for credit.

**Fix.** A MAC gives its credit to retransmissions first. So a request that starts a new block counts against each block that would have fitted. It also counts against the oldest that anything waits for, which needs no credit. Forgotten blocks that are all wider than the credit go one after another, 200 requests apart.

**Test.** `fapi.OwnMac.AForgottenBlockIsGivenUpWhileABusySitesCreditIsShort`.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
