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

## No guess from silence

Up to 0.7.1 a server also took a new life after it had heard nobody for 100 ms. That guess was older than the rule above, and paged for servers that had only been cut off ([W2501](bugs/W2501-cut-off-servers-pass-for-restarted.md)). It is deleted. It had covered three cases, and each now has a rule that guesses nothing.

| Case | Rule |
| --- | --- |
| A host serves by the word of an upper node that is later replaced, and the store never hears of its folder | A new folder serves only once the store has entered it. `NODE.folders` remembers that, so a restart needs no store |
| Each host has a store of its own, so a start is recorded where no upper node looks | A store that has no turn enters no folder, and renews no lease of a site whose turn it lacks. The server logs the cause when an upper node permits it |
| The store is restored from before a start | `ranpool pool advance` writes a start for each server that outranks any real one. Its life is a day beyond the pool's age, since the store may not know the present lives |

The first rule also made the folders' starting times needless ([H2502](bugs/H2502-brief-host-retires-its-replacement.md)).

| Option for separate stores | Verdict |
| --- | --- |
| Refuse a pool on several hosts that has no `etcd.yaml` | On paper. A node cannot see whether its folder is shared |
| Refuse whenever the store has no turn | On paper. An emptied store would stop the uplink until the upper node has written again, and a pool of 0.7.1 would stop at its upgrade |
| **Refuse only new folders** | Built. A folder that 0.7.1 entered in a store of its own serves on while its upper node runs, whose ledger records each start |

**What it costs.** A replacement waits for the store, and so does each start from a folder that cannot keep an id. A first start waits for the first turn. After a restore of the store, an old host can pass for a witness until `advance` has been run.

## Renewals

| Option | Verdict |
| --- | --- |
| A server that misses any upper node needs the store | On paper. The store and one upper node would stop every site |
| The same, unless its upper node hears all servers | On paper. It misses a node that takes a site and is cut off before it tells a server |
| An accepted page fires again when its servers are removed | On paper. The side can go on after that second `accept` too |
| The node confirms its claim, by the store or by its storage | Built for 0.7.1, with shared storage only. Elsewhere any datagram of the upper node renewed a lease, so a replaced one kept two servers going for ever ([W415](bugs/W415-replaced-nodes-that-cannot-learn-it.md)) |
| **The node hears most servers, or has read the store within 400 ms** | Built, for any storage. It replaces both paths |

Half is not most. The takeover breaks a tie by the first server, but here a tie would make the refusal of `accept` depend on which half is silent.

The storage no longer fences leases. A node with most servers that is cut from both the store and its storage serves on, where 0.7.1 stopped it. Its page is then not accepted without `--powered-off`.

**A wrong guess.** That renewals would change nothing else. They moved the moments at which an idle upper node counts as silent, and a holder then sent two blocks again that only waited for their sync. A holder now gives a silent node 5 ms more to answer first, and 1 ms was not enough.

**What they cost**, simulated, with 0.7.1 first. No run refused a block. Kestrel's extra datagrams come at the start, probably since the renewals' gaps are short there. The figures include the release's other changes.

| Scenario | Datagrams sent | Busy time, s | The same from slot 0 on |
| --- | --- | --- | --- |
| `small` | 5,824,514 and 5,824,337 | 36.581 and 36.581 | 36.567 and 36.567 |
| `crash` | 132,856 and 133,280 | 0.764 and 0.765 | 0.733 and 0.733 |
| `kestrel`, 0.01 s | 250,338 and 314,756 | 1.290 and 1.417 | 0.815 and 0.816 |
| `kestrel`, 0.1 s | 1,141,093 and 1,213,436 | 6.442 and 6.606 | 5.967 and 5.969 |
| `kestrel`, 0.4 s | 4,122,108 and 4,170,494 | 23.694 and 23.699 | 23.148 and 23.154 |

### What the majority costs

The uplink stops within 1.1 s once the upper node hears at most half of the servers in service, and neither it nor the site's servers reach the store. It starts again with either. The table is by calculation, and `custody.LeasesOfFourServers` plays the row of four.

| Servers, each a domain | Dead servers that stop the uplink | The same with the store away |
| --- | --- | --- |
| 2 | 1 | 1 |
| 3 | 2 | 2 |
| 4 | 3 | 2 |
| 5 | 4 | 3 |
| 8 | 7 | 4 |

A pool of two or three servers loses nothing, since an ACK needs two domains anyway. No single fault stops a pool, unless one rack has both the store and half of the servers. A dead server that is removed no longer counts.

An upper node sends each shard that has its sites ten more datagrams a second, and reads the store five times a second while it hears no more than half.

## The search

With the rules of today, none failed of 1,800 simulated `ledger` schedules from the seeds 610000000 and 610001000. They replaced 2,182 nodes. Earlier bugs here were rarer than that.

The rest is of 0.7.1. These schedules are simulated. The eight seeds that were known to fail pass. On b4d3e051, none failed of 1,178 `ledger` schedules from seed 84000000 that replace at least two servers. Earlier failures came about once in 10,000 unselected schedules, so that is weak evidence.
