# W415: replaced nodes that cannot learn it bring a block after a settled end

**Status:** open

**Found by** the search (`--kinds ledger`).

**How it showed.** Two hosts run under one name on the two sides of a cut, and a block comes as recovered after its user's settled end.

| Seeds | What happens | State |
| --- | --- | --- |
| 79112674, 81004869, 81013509, 81034357, 81035537 | The roll moves to a server's new host while the site still uses the old one | They pass now |
| 79115352 | A replaced upper node ends a user, and its ledger is adopted again | It passes now |
| 81033545, 81057060 | Two servers' old hosts serve a site's old host | Open |
| 81031148 | The same with copies of their disks, and the hosts are then destroyed. Nothing pages | Open |
| 81064485, 81082390 | An upper node that is cut from the store takes a site for removed, and ends its new users. A copy of it serves them meanwhile | Open |

Only 81064485 was traced. The other rows are read from the schedules' events.

**Cause.** An old host serves until [its lease](../leases.md) ends, and an old upper node renews that lease. The roll and settled ends do not wait for it.

**Fix, in part.** A roll tells the site each server's boot, and the site takes no ACK from a server that it hears in a boot which the roll has left behind. A site that missed that roll, or has restarted since, does not know.

**Tried on paper.** Waiting out the lease before the roll moves, and a lease from the store alone. [Leases](../leases.md) has their prices.

**Test.** `search.Seeds/ReplacedNodesServeEachOther.*` and `tests/search/fixed/former-boot-*.yaml` for the part that is mended. `search.Search.ASettledEndIsFinalThoughEachServerHasTwoHosts` is marked as open.
