# L842: a site that is put back with its memory hides a loss

**Status:** outside the fault model. The operator gets a ticket.

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, with the upper node off and the servers destroyed, a site's state and its age were put back through a mapping, which stands in for a snapshot. Acknowledged blocks were lost, and nothing paged. It did not show with the age left alone.

**Cause.** The word that [tells old state apart](L406-old-state-serves-at-once.md) goes back too, and the upper node trusts the site alone.

**Why no node can tell.** Take two histories that are the same up to a time at which the upper node goes away.

| | A | B |
| --- | --- | --- |
| then | the site's host pauses, or its process crashes | all of that host's memory and disk is saved. The site serves on, and acknowledges more |
| then | its servers are destroyed | the same |
| then | the site goes on | the host is put back, and goes on |

The ACKs of B were written only to the site's host and to the servers, since nothing else is on the uplink's path. The servers are gone, and the host is as it was in A. The store, the ledger and the time are the same too. So every node does the same in both, for ever. A has lost nothing, and B has lost blocks.

The phones differ, since B's have had ACKs. But a standard block carries no number that the pool can read, so only the layers above see that.

**Why it is no fault that the pool must survive.** All three copies of B's blocks are destroyed, so no promise covers the blocks. Only the alarm is at stake. And B's site says that its memory is whole when it is not, so it lies about its past. State that is put back as files, or after a reboot, does not, and is told apart.

**The other answers.**

| Answer | Against it |
| --- | --- |
| Page in both | Each crash of all processes, each stop with a faded phone ([W2604](W2604-faded-phone-pages-after-a-stop.md)) and each stall beside two dead servers ([V1706](V1706-pause-pages-beside-dead-servers.md)) would page and need an `accept`, with nothing lost. Both halves were built and undone. Such pages teach operators to accept real ones |
| Acknowledge nothing while the upper node is away | One crash would stop the uplink. B would also only shrink, to the ACKs whose marks were on their way |
| Read the hypervisor's generation id | It tells a restore from a pause only where a hypervisor offers one, and is told. It was not built |

**What was built.** The pool says what is true in both. A site tells its upper node of each 100 ms that it has skipped. If it has done so, or has restarted with its memory, and servers of two failure domains cannot vouch for that span, the upper node logs that and raises the ticket `RanpoolSiteVouchesAlone`. Nothing waits, and no `accept` is needed.

The upper node judges within 250 ms, by the roll that it had. That [outlasts its crash](L8107-ticket-is-lost-in-a-crash.md). A shorter skip [raises no ticket](L8108-short-pause-raises-no-ticket.md).

**Test.** `tests/faults/test_own_word.py` plays B with a crash, and A with a crash and with a pause. Each demands the ticket, and the two of A also demand no page and no loss. A fourth demands no ticket beside sound servers. They replace two marked tests, which demanded a page: one in B, and one in A.
