# W415: replaced nodes that cannot learn it bring a block after a settled end

**Status:** open

**Found by** the search (`--kinds ledger`), at seeds 79112674 and 79115352, in 38,922 schedules.

**How it showed.** In the first, a site and two servers were replaced within 4 ms, the servers from copies of their disks, and the old three went on serving each other. In the second, a replaced upper node that was cut from the store ended a user in its own ledger, and its replacement served that user again. The blocks came as recovered, and none was lost.

**Cause.** In the first, the roll had moved to one new server before the site was replaced, so only one domain seemed harmed. Neither old server heard of the [warrant](../warrants.md)'s end. That breaks the second assumption of the guarantees. In the second, the end was in a ledger that had been given up.

**Fix.** None. [What no pool can tell](../what-no-pool-can-tell.md) says why both need a lease from the store, without which nodes would stop. The witness has no excuse for them, since an excuse could hide a real bug.

**Test.** `search.Search.ASettledEndIsFinalThoughReplacedNodesServeEachOther`, which is marked as open.
