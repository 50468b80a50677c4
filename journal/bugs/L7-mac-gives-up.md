# L7: a MAC that gives a block up stops its UE, and later blocks are never delivered

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`own-mac`).

**How it showed.** A MAC that dropped its fourth block had 66 acknowledged and 3 delivered, and could not release the UE.

**Cause.** The mark waits for every block, and the pool could not learn that one would never come.

**Fix.** `Ues::give_up` and `release` say so: see [giving a block up](../giving-up.md). That left out a MAC that says nothing, so the site now asks `Site::will_resend` about a block that holds up acknowledged ones or a drain, and has been left out of 200 requests since its NACK. By default it is given up. Only a block with no ACK can go this way, and the application hears of it. L45 and L47 correct which blocks are asked about, and when.

**Test.** `fapi.OwnMac.AnAwaitedBlockThatIsNeverScheduledAgainIsGivenUpUnlessTheMacClaimsIt`, `faults.mac_gives_blocks_up`.

**Cost.** A silent MAC's UE waits 100 ms at each such block. A MAC that comes back to a block later than that must override `will_resend`, or gets `error_indication`.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
