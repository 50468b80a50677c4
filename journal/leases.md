# A lease for servers

**Problem.** A [warrant](warrants.md) never expired. A site and two servers beyond a cut went on acknowledging after the operator had removed them, or had accepted their page ([L840](bugs/L840-given-up-site-is-served-beyond-a-cut.md)). A pool must still serve while only the store is away, or only an upper node.

| Option | Verdict |
| --- | --- |
| A lease from the store alone | On paper. It also fences a replaced upper node, but each outage of the store would stop every cell |
| A lease of several seconds | On paper. Each `accept` and each forced removal of two domains would wait that long |
| **900 ms from either the site's upper node or the store** | Built. A doubt pages after a second, so most leases have ended before there is a page to accept |
| The roll moves to a new boot only once the last one's lease has ended | On paper. It would mend most of [W415](bugs/W415-replaced-nodes-that-cannot-learn-it.md). But no node can tell a restart from a second host, so two restarts within a second would count as two lost domains, and page beside any site that is off |

**The rules.**

- A shard serves a site for 900 ms after its last [`Renewal`](recorded-starts.md#renewals) for that site, or after it asked for a read of the store that has succeeded. Renewals come every 100 ms. It asks the store after 250 ms without one, and as often again.
- A store that has no turn for the site renews nothing.
- A store that is behind the map that the server knows renews nothing.
- While servers of two domains are silent, orphans end no sooner than 950 ms after the store has the withdrawal.
- An `accept` first withdraws a silent run's warrant. While two domains are silent or replaced, the page stands for those 950 ms.

**Wrong guess.** That orphans should wait for replaced servers too. A replaced site cannot hand over until its orphans have ended, and 16 simulated schedules then ran out of patience. Those ends are unsettled anyway, and the page covers them.

## What it costs

- With both the store and a site's upper node away for 900 ms, that site's uplink is refused until either is back. It has no downlink and no delivery then in any case, so only the buffering of its uplink is lost.
- Each server reads the map and the turns four times a second while an upper node that has sites is silent.
- A server that was paused for over 900 ms serves again only once it has heard from either.
- An `accept` may take a second to clear its page. If the upper node restarts in that second, it has to be given again.
- The uplink also stops if the store and half of the servers are away together. [Recorded starts](recorded-starts.md#what-the-majority-costs) has the cases.

## The search

These are simulated `ledger` schedules from seed 81000000 on. Each build had seeds of its own.

| Build | Schedules | Failed | Which |
| --- | --- | --- | --- |
| 68cbbff3 | 42,000 | 8 | Four pass now. Two are W415, one is L841 and one is L1003 |
| Drafts of the lease and the fixes beside it | 19,000 | 45 | One is W415. The others pass now. Those that were traced came from the wrong guesses here and in W847 |
| The last draft, and ba4e852b | 38,000 | 4 | Two are W415, one is L841 and one is W1005 |
| ba4e852b with the fix of W1002 | 14,000 | 0 | |

## The cost at a pool's first start

A new server is fit only once the store has entered it, which takes about 2.5 ms longer in the simulator (est, from the number of probes). Meanwhile each site asked every server in turn, and each server then kept a buffer for that site. `further_servers_take_little_memory_for_each_site` showed it: 3.1 kB for each server and site, against 1.6 in 0.7.1. I first blamed the servers' new questions to the sites, but without those the memory was the same. A heap profile found the buffers.

For its first 20 ms, a site whose own servers answer now asks only its first six. That leaves 2.7 kB. Part of the rest is the book of turns, which each server writes whole as it enters the store, and of which the simulator keeps every version.
