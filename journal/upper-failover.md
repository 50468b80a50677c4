# Upper nodes that take over each other's sites

**Problem.** A site belonged to upper node `site % uppers` for good. When that node died, its sites, 60 by default, had no downlink and no delivery until it was started again. In `sim-scale-upper-lost`, 0.6.0 played 49% of the downlink, and the 99th percentile of delivery was 2 s.

**Choice.** [The ledger](ledger.md) already made two claimants of one storage safe: a server frees only what a claimant has synced, and a later claim refuses the earlier one's writes. So a takeover adds no rule about blocks. It has three parts, and a mistake in any of them costs only time.

| Part | Where | What it decides |
| --- | --- | --- |
| A site's *home* | the map | where the operator wants it |
| Its *holder* and *term* | beside its turn, in the map's store | who may claim it. One compare-and-swap keeps nodes from taking the claim from each other without end |
| A `Tenure` | datagrams from the holder | whom the servers and the site talk to. They follow the highest term, and need no store to learn it after a restart |

## Options

None of the rejected ones was built. They fell to the case named.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who says that a node is dead | Heartbeats between upper nodes: two that cannot hear each other would swap their sites for ever. A lease in etcd: it is counted in seconds | The servers say whom they have heard within 6 ms. A node believes 16 ms of absence, and only while most servers answer it |
| Who starts a move | The old node hands over: that is a second mechanism, and it still needs the first if that node dies meanwhile | The new node claims the ledger, as in a failover. The old one loses its unsynced calls, which are made again |
| When the new node serves | After its turn is in the store, as at a start: a store that fails between the claim and the turn would leave nobody serving | As soon as the ledger has the value that the store had. It takes its turn in the background. If that never arrives, a backup from before it passes for the latest, as it does for a run |
| Who hands in the downlink during a move | Both: owner and standby may pick different ones, and the site airs nothing of a node that does not know its users yet | The tenure names a first slot, 32 ms ahead. The site airs the old node's slots before it, and lets no new user listen until then |
| What the site echoes | The node's boot: a node may get a site twice in one life, and would take the first time's roll echo and census answers for the second's | A hash of the boot and the term |
| The ready-made application | One log for a node, claimed whole: a single site could not move, and one checkpoint would hold many sites' state | A log, a thread and a receiver for each site. It costs one sync for each site in place of one for the node, and that has not been measured |

A claim can come late: a node enters itself, is paused, and claims after a third node has taken a turn. If it then proposed a turn by what it had read before, the ledger would lose the store's value, and be stale for everyone. So it reads the store again after the claim. `-DTAKEOVER` in `tests/model/streams.pml` holds, and fails without that read.

## Measured

Real processes in separate network namespaces, with etcd and `DurableApplication` on tmpfs, one site for each upper node, and time stretched 10 times on a loaded machine. These are two runs of `tests/faults/test_upper_failover.py`, which prints them. At true time, the store's round trip and the claim's syncs count ten times as much, and a real disk adds its own.

| Step | Blank slots of the site | Longest wait between deliveries, ms of air time | Blank slots of the other site |
| --- | --- | --- | --- |
| `kill -9`, and a restart that takes the site back | 45, 42 | 23.0, 21.5 | 0, 0 |
| Paused, and woken | 46, 45 | 23.5, 22.5 | 0, 0 |
| Unplugged, and plugged in | 44, 44 | 21.5, 21.5 | 0, 0 |
| Moved there and back | 0, 0 | 4.0, 3.5 | 0, 0 |
| Drained, removed and added | 0, 0 | 6.0, 4.0 | 1, 0 |
| Moved while etcd stops and starts | 0, 0 | 3.0, 2.5 | 0, 0 |

The one blank slot was not traced. The simulator has none in the same steps. Simulated, `sim-scale-upper-lost` now plays 99.5% of its downlink, refuses nothing, and releases each block within 29 ms.

| Fresh schedules | Moves | Takeovers | Failures |
| --- | --- | --- | --- |
| 30,000 of `ledger`, from seed 300,000 | 5,575 | 8,319 | none of safety; 3 left a site without uplink, each with two servers of which one was replaced and came back, as in H92 |
| 5,000 of `faults`, `disasters` and `stale`, from seed 50,000 | 230 | 797 | none |

An earlier search found [U165](bugs/U165-marked-orphan-counted-as-lost.md), which needs no move.

## Left open

- The search is weak on `has_lost`. With that check taken out, 1,500 `faults` schedules and two minutes of `ledger` ones all passed. The guess is that the servers' word stops the old node first, and that the site's third copy covers the rest. It should draw a fenced node that keeps the site and some servers to itself.
- A node that is heard and cannot sync was not taken over until 0.7.1. [That has its own entry](failing-with-a-site.md).
- The nodes of `ranpool run` keep their ledgers in their own memory, and are not failed over. A lock on shared memory could be held by a paused process.
- A node asks the time only of the sites that are dealt to it. If all of those are off, it no longer follows the pool's clock in small steps.
- Servers and sites remember a site's term. To go back to an application that shares nothing, restart them all.

## The exact rules in 0.7.0

A site's *term* counts the times that an upper node has taken it. Servers and the site follow the highest.

| Event | What happens |
| --- | --- |
| A site is moved, or its node is drained | The new node claims the site's ledger, and delivery waits while it reads that. The old node hands in the downlink until 32 ms after that, so no slot is blank. A user that attaches meanwhile starts at the end of that time |
| No server has heard a node for 22 ms, or it has not heard most of them for 32 ms | The other nodes share its sites. Delivery and downlink are back once they have read the ledgers. If a node does not take its share, the next one does after 16 ms. `RanpoolSitesFailedOver` fires |
| That node was only paused or cut off | The storage refuses its writes, so it confirms nothing more. It gives the sites up, and runs on |
| A node in service has heard most servers for 500 ms | It takes back the sites that belong to it, as in a move |
| The map's store is away | No move or takeover begins, and one that has claimed its ledger finishes. A dead node's sites wait for the store |
| The storage lacks a site's latest ledger | The node leaves the site to the last one, and `RanpoolSitesCannotMove` pages. Give it the right storage, or `adopt` the site if the storage was restored |
| A site's log is damaged, or the application throws while it is read | The node leaves the site to the last one and logs the cause, and `RanpoolSitesCannotMove` pages. Mend the cause, and start the last node, which exits until then |

Leave each node the time and the port for its share of another's sites. A node is taken over only when it is silent, so `drain` one whose application is merely slow or cannot sync. One that has never started keeps its sites until you move them or remove it. So does one that is down while the map's store is emptied and every server restarts.
"Most" is more than half of the servers that are not drained or out, or half with the first of them. With fewer than that running, no site moves.
