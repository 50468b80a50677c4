# L47: an outage makes the site give up blocks that the MAC is still resending

**Status:** mended

**Found by** a model that retested L7's fix with a MAC written for 0.3.0 (`resending_mac_loses_blocks`).

**How it showed.** After three outages of 0.2 s, 12 to 16 unacknowledged blocks were gaps, and their retransmissions got `error_indication`. Now none is. Time was stretched 10 times. No release had this bug.

**Cause.** L7's fix took every request that left a block out as a sign that the MAC had dropped it. But a UE has one PDU a slot, and in an outage that goes to its oldest block each time.

**Fix.** A block's count starts again whenever its UE resends an older one. No request counts for 16 after a block at a mark was refused or missed, unless the pool decodes something meanwhile, since one UE's retransmissions may crowd out another's.

**Test.** `fapi.OwnMac.ABlockIsNotGivenUpWhileItsUeResendsAnOlderOne` and `NoBlockIsGivenUpWhileThePoolServesNobody`.

**Cost.** A silent MAC's blocks are given up later in an overload. A MAC that passes a block over for 200 requests of a working pool must still override `will_resend`.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
