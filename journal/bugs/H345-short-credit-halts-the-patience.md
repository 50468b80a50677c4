# H345: with full memory and a short credit, blocks that a MAC has dropped are never given up

**Status:** mended

**Found by** a model that [recorded real processes](../audit.md#the-check-of-070), on two of 40 seeds under all four mixes of faults. Both had `pool.held_mb: 0.05`. It is [H106](H106-cut-plans-halt-the-patience.md) again, by a rule that came with the credit.

**How it showed.** The MAC dropped blocks without calling `give_up`. Up to 124 acknowledged blocks stayed on the servers, behind those holes, until the run ended. In one run the first had waited for 5.5 s. Meanwhile the site's retransmissions were refused for memory.

**Cause.** A hole is given up after 200 requests. While the credit was short, a request counted only if it had a new block, since the hole might be waiting for credit. But this MAC only resent later blocks, which full memory refused, and those refusals kept the credit short.

**Fix.** A block that cannot go before an older one shows that the MAC had credit to spare, as a new block does. It takes none of the credit that the hole might need.

The replay showed a smaller fault. The 200 requests counted from a refusal, which the MAC hears only after the UE's earlier slots have ended. With a deadline of 20 ms, a block was gone 185 requests after its NACK. They now count from the `crc_indication`.

**Tests.** `fapi.OwnMac.AShortCreditThatGoesToBlocksWhichCannotGoKeepsNoDroppedBlock` and `ThePatienceCountsFromWhenTheMacHeardTheNack`.

**Cost.** A MAC that spends a short credit on such blocks for 200 requests has the older ones given up, unless it claims them with `will_resend`. None of them had an ACK.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
