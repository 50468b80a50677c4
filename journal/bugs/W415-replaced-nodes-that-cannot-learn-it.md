# W415: replaced nodes that cannot learn it bring a block after a settled end

**Status:** open for a replaced upper node that runs on, and otherwise mended

**Found by** the search (`--kinds ledger`).

**How it showed.** Two hosts run under one name on the two sides of a cut, and a block comes as recovered after its user's settled end.

| Seeds | What happened | What mended it |
| --- | --- | --- |
| 79112674, 81004869, 81013509, 81034357, 81035537 | The roll moves to a server's new host while the site still uses the old one | The site refuses an earlier life than the roll's, also after its crash. A run without its warrant gets no new roll |
| 79115352 | A replaced upper node ends a user, and its ledger is adopted again | An earlier fix |
| 81033545, 81057060, 81031148, 91530263 | Two servers and a site each have two hosts | [Recorded starts](../recorded-starts.md) |
| 81064485, 81082390 | An upper node that is cut from the store takes a site for removed, and ends its new users. A copy of it serves them meanwhile | Users that no run of the ledger has end only after a new turn and a census |

**What is left.** A replaced upper node that cannot reach the store renews the leases of the servers beside it, and permits their new starts. An `accept` therefore does not stop that side, and its destruction raises no second page. [No pool can avoid that](../what-no-pool-can-tell.md#a-replaced-pool-that-runs-on) unless an outage of the store stops the uplink. By reading, a second host that only that node has permitted can also bring a block after a settled end. No schedule has shown it.

Seed 500025228 shows a block after a settled end with one host for each server. The old upper node ends a user, and is then replaced from a copy of its ledger that lacks that end. It keeps both servers, so the copy hears none and [needs no `adopt`](W463-backup-of-the-last-turn-is-restored.md). The copy serves a clone of the site, which still has the user. The servers relay those blocks to the old node, which cannot learn that it was replaced, and hands them over as recovered. No fix was built. A start could wait for silent servers, or the old node could hold such blocks until it has read the store.

**Left to try.** A page that is accepted while two domains are silent could fire again when they are removed or come back empty. That would narrow the case, and cannot close it. It was not built.

**Test.** `search.Search.ASettledEndIsFinalThoughEachServerHasTwoHosts`, `search.Seeds/ReplacedNodesServeEachOther.*`, and `former-boot-*` and `users-of-another-ledger-*` in `tests/search/fixed`. `search.Search.AnAcceptCoversNoLaterAckOfAReplacedPool` and `search.Search.AReplacedUpperNodeHandsOverNoBlockOfAUserThatItHasEnded` are marked as open.
