# W415: replaced nodes that cannot learn it bring a block after a settled end

**Status:** mended, and an assumption for an old majority of the servers

**Found by** the search (`--kinds ledger`).

**How it showed.** Two hosts run under one name on the two sides of a cut, and a block comes as recovered after its user's settled end.

| Seeds | What happened | What mended it |
| --- | --- | --- |
| 79112674, 81004869, 81013509, 81034357, 81035537 | The roll moves to a server's new host while the site still uses the old one | The site refuses an earlier life than the roll's, also after its crash. A run without its warrant gets no new roll |
| 79115352 | A replaced upper node ends a user, and its ledger is adopted again | An earlier fix |
| 81033545, 81057060, 81031148, 91530263 | Two servers and a site each have two hosts | [Recorded starts](../recorded-starts.md) |
| 81064485, 81082390 | An upper node that is cut from the store takes a site for removed, and ends its new users. A copy of it serves them meanwhile | Users that no run of the ledger has end only after a new turn and a census |
| The replaced side has at most half of the servers | A replaced upper node that cannot reach the store renews the leases of the servers beside it, so an `accept` does not stop that side. In simulation, two of five servers lost 159 blocks with no page | Only a `Renewal` renews a lease, and it [needs the store or most servers](../recorded-starts.md#renewals) |
| 500025228 | The old upper node ends a user, and is replaced from a copy of its ledger that lacks that end. The copy serves a clone of the site, which still has the user. The servers relay those blocks to the old node, which hands them over as recovered | A block that was sent after its user's settled end waits on the servers until the node has read the store again. Holding only the blocks of unknown runs was not enough |

**An old majority.** [No pool can stop it](../what-no-pool-can-tell.md#a-replaced-pool-that-runs-on). A site, its upper node and most servers are cut from the store and from all other nodes.

- In history A the store and the other servers are down. In B the operator has replaced the nodes of that side, and has accepted the page. That side receives the same in both. It must acknowledge in A, so it does in B.
- In history C that side was destroyed at the cut. In B it is destroyed later. The new nodes receive the same in both for ever, and only B has lost blocks since the `accept`. So a page that can be cleared in C is cleared in B.

Only the operator can tell B from C. So the upper node shows in the store which servers are silent or were replaced, if they are most. `ranpool pool accept` then refuses, names them, and goes on only with `--powered-off`.

**What the refusal cannot see.** A host that is replaced under the same folder id, as on a shared folder, passes for a restart. A server that was ever replaced counts as replaced whenever it has restarted, which can refuse needlessly.

**A wrong first version** counted all servers of the new node's map. A model that checked it added one spare during the cut, and `accept` went through. The old side counts by an old map, so only servers that every map has had in service now count against the unheard. In a pool whose servers have all been added or drained at some time, any two unheard domains thus need the flag.

**Test.** `search.Search.AReplacedUpperNodeBesideTwoOfFiveServersGetsNoAckAfterAnAccept`, `AReplacedUpperNodeHandsOverNoBlockOfAUserThatItHasEnded`, `custody.LeasesOfFourServers.*` and `tests/faults/test_replaced_side.py`. `search.Search.AnAcceptCoversNoLaterAckOfAReplacedPool` has its old schedule and verdict: the `accept` is refused, and the page stands. With `force: true` that schedule loses 178 blocks with no page, which is the false word that the guarantees exclude. The earlier cases have `search.Search.ASettledEndIsFinalThoughEachServerHasTwoHosts`, `search.Seeds/ReplacedNodesServeEachOther.*`, and `former-boot-*` and `users-of-another-ledger-*` in `tests/search/fixed`.
