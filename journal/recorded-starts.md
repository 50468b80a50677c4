# Recorded starts, and who may renew a lease

**Problem.** A witness speaks for a server's name, but a second host could hold blocks under that name unknown to the ledger ([L841](bugs/L841-unheard-twin-of-a-server.md), [W415](bugs/W415-replaced-nodes-that-cannot-learn-it.md)). An upper node that had lost a site also renewed its [leases](leases.md) ([L1004](bugs/L1004-former-upper-node-renews-leases.md)).

## Starts

| Option | Verdict |
| --- | --- |
| Only the store records a start | On paper. A server that restarts while the store is away would serve nobody |
| Only the ledger does | On paper. The same holds while the upper node is away |
| **Either does** | Built |

- An upper node that hears a new start strikes the last one from the roll. Once that is synced, it sends a `Permit` for that very start.
- A server also writes its start beside the turns. An upper node that reads a later start there treats it as heard, so any other host must take a new life. A withdrawal is in the same document, so a start either knows of it or is known to the census.
- A site refuses a server in an earlier life than the roll's. It keeps the lives of 400 servers through a crash.

**Wrong guesses.**

- That a millisecond without a permit is harmless. Two fixed schedules with very short crashes were late. A start that is not yet recorded now says that it has stalled, for up to 100 ms, so that its partners cover for it.
- That two hosts would seldom write. In simulation they outbid each other every 5 ms. A boot now enters 32 starts, and then one in 5 s.

By reading, one gap is left. The roll can move while a site is cut from its upper node, and that site does not learn the new lives.

## Renewals

| Option | Verdict |
| --- | --- |
| A server that misses any upper node needs the store | On paper. The store and one upper node would stop every site |
| The same, unless its upper node hears all servers | On paper. It misses a node that takes a site and is cut off before it tells a server |
| An accepted page fires again when its servers are removed | On paper. The side can go on after that second `accept` too |
| **The node confirms its claim, by the store or by its storage** | Built. Only a site whose blocks cannot be delivered anyway loses its uplink |

## The search

These schedules are simulated. The eight seeds that were known to fail pass. On b4d3e051, none failed of 1,178 `ledger` schedules from seed 84000000 that replace at least two servers. Earlier failures came about once in 10,000 unselected schedules, so that is weak evidence.
