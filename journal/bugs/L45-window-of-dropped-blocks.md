# L45: after one fade, the UEs of a MAC that drops blocks in silence never send again

**Status:** mended

**Found by** a model that retested L7's fix with programs of its own (`silent_mac_after_fade`).

**How it showed.** From 0.3 s to 1 s after a fade of 0.3 s, four UEs had no ACK. Now they have about 5,600, and all 560 dropped blocks are given up. Time was stretched 10 times.

**Cause.** The site asked `will_resend` only about blocks below an acknowledged one. A window of 64 dropped blocks has no ACK, and can get none. Nor can a UE whose later blocks are refused because the kept memory is nearly full.

**Fix.** The site also asks when the UE may not start a block, and when a later block has just been refused or missed (`FapiMac::awaited_until`).

**Test.** `fapi.OwnMac.AWindowFullOfDroppedBlocksIsGivenUpThoughNoneHasAnAck`, `ADroppedBlockIsGivenUpIfALaterOneIsRefused` and `AMacMayRestAfterRefusals`.

**Cost.** A dropped block that holds nothing up keeps its samples until its UE sends again. A MAC that leaves a full window alone for 200 requests, and means to resend it, must override `will_resend`.

**Tried.** Counting any later block that had ever been refused. That gave up the blocks of a MAC that rests after refusals.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
