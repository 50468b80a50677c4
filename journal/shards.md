# Shards

**Problem.** [One turn at a time](the-turn.md) capped a server at about 35 sites. Simulated at 0.1.0, a surge on default 16-core servers was 92% on time with the cores 28% busy, and 2,626
code blocks in flight were taken over in 612 us, because a full turn delayed its own heartbeats and the cure for that was patience.

Figures are simulated unless they say live, from one seed of 0.1 to 0.5 s.

## What a shard is

| option | why not, or why |
| --- | --- |
| A shard is a server of its own, with a name and an address | Names are in histories, spools and configured folders, and the peers and the dealing tree would grow with the cores |
| The turn alone is split | Sending and the one socket cost as much as the turn |
| **Planes: a site is in the same shard on every server** | A shard is the old single-writer server over fewer sites, and talks only to its own number. No slot-path message crosses shards |

The spool stayed one log for each host. Blocks reach it only after 20 ms unconfirmed, so a lock is cheap, and files of any earlier life restore with any number of shards. A log for each shard would
have had to share old files, and sync several times as often.

## How many, and stealing

| | 120 sites on 3 x 8 cores: PRBs refused, core use | `surge-default-servers`, 3 x 16: admitted in the surge, on time |
| --- | --- | --- |
| 2 shards | 88%, 24% | 7.6 Gbit/s, 100% |
| 4 | 6.7%, 33% | 15.0, 100% |
| 6 | 0.03%, 36% | |
| **8: one a core, or one a site** | 0, 38% | 19.2, 100% |
| 8, no stealing | 0, 38%; verdict p99.9 1,243 us against 1,000 | 21.0, **67%** |

Packets are half of all work, so "as few shards as the packets need" is most of the cores, and a surge needs more than the mean does. The choice is one a core. Without stealing, admission's one ledger for
the host is simply wrong.

## What shards cost a small server

**Wrong guess:** that running a site to completion on one core would pay for itself. Each shard pays for its own rounds and destinations. Share of the cores that is not jobs, `capacity.yaml` (4 x 3 cores):

| | 48 sites | 108 sites |
| --- | --- | --- |
| 0.1.0 | 20.6% | 29.0% at 88 sites |
| Three shards, with heartbeats of their own | | 43.5% at 88 sites |
| Grants ride with the downlink, ACKs leave together, three standbys and not five, releases once a slot, a packet priced at 3.5 us and not 4.3 | | 43.2% |
| A round every four times its length, from 35 to 100 us | 26.4% | 37 to 38.5% |
| **Batches stand in for heartbeats** | 24.1% | 35.6%; 0.13% refused |
| the same with two shards | 20.8% | 34.2%; 2.5% refused |

Live at 16 carriers a core, on a slow host, a carrier-slot spent 9.0 us outside jobs at 0.1.0, 15.2 with the first shards, and 12.2 before the last step. I had estimated that step at 1.5% of the
cores and dropped it; the live gap was just what the heartbeats cost there.

A site now gets about three datagrams a slot. The price is about 100 us on the median verdict. Plans and marks still travel alone, and verdicts are not bitmaps: bytes were not what cost.

What went wrong on the way:

- Wider rounds throttled a shard that had a backlog, since a round reads for 50 us at most. Two of the search's old failures came back. A backlog now gets the next round at once.
- A grant that waits can die with its owner after the standby has been told of it. The standby now admits again if it has not heard the owner since grants were due. The search then found the owner
  that restarts within 36 us, and so is never silent.
- Batches as heartbeats gave 100 wrong suspicions a second on each server, from batches that lay unread. The shards are now hurried just before the verdict, which left none, and a receiver whose shards lag asks for real heartbeats.
- With no patience at all, 300 us of jitter in the office made every partner a suspect. It is back in a small form: only repeated wrong suspicions add any, for 3 ms each.

## Takeover

Heartbeats stay at 100 us and the silence at 200, so existing folders keep their meaning. `scenarios/takeover-2000.yaml` on 100 fresh seeds: 2,330 to 3,136 code blocks in flight, all on time, reassigned in 203 to
252 us, and all 40,372 soft buffers kept. Preparing hedges ahead was not needed.

**Wrong guess:** that more cores would put more in flight. A 100 Gbit/s port carries about 1,500 full code blocks a slot, and they are answered within one, so large blocks alone stop at about 1,400 with 16 to 32 cores.
The scenario has small blocks too, and kills the server where most are in flight; at the emptiest moment of a slot there are 1,500.

## Placement

Pure rendezvous hashing would give a shard as many partners as it has sites, and a batch for each. So owners are dealt by weight as before, standbys come from a round-robin tournament, which is mutual, so that
one datagram carries copies one way and receipts for the other, and only spares are hashed. Servers keep beacons with those they have dealt with, and greet strangers while they have fewer than three possible holders.

| choice of shard | Kestrel on 3 x 16, priced without bundles: PRBs refused |
| --- | --- |
| By weight on each server alone, which put every server's heaviest site in shard 0 | 8.2% |
| **By the weight on both servers of the pair** | 0.4% |

Six standbys for three shards refused less of Kestrel on 11 x 3 cores without bundles (1.9% against 6.5%), for 5.6 points more of the cores.

## The benchmark

`ranpool bench server` records what one server of a simulated pool receives, with real samples, and replays it to the real runtime at the highest speed that holds. A feeder that made traffic as it went
would have needed the cores that the server is being measured on. Only receipts are made live, because recorded ones overtake a slower server's copies.

## Scaling falls short

On an idle 32-vCPU EPYC with AVX2, the benchmark holds 19.8 carriers a core on 4 cores and 10.0 on 24. Jobs cost 11.5 and 19 us a carrier-slot, and all else 8 and 23. As jobs suffer too, and no lock
is over 1.5% of the profile, the likely cause is state that moves between caches, which the simulator does not price; the machine's topology is hidden.

**That guess was wrong.** The cause was the admission lock, taken 10 times a site-slot. The profile hid it, since it is inlined and ends in `sched_yield`. Six 4-core benchmarks at once each kept 25 carriers a core, so
it was not the caches, and with `policy: fifo`, which takes no lock, the benchmark held 33 on 4 cores and 28 on 24, against 25 and 12 with it. The trials below were made under the wrong guess.

At 16 cores, one run each:

| pauses between an idle core's looks | least work that is stolen, us | a round is left to its home, us | carriers a core |
| --- | --- | --- | --- |
| 1 | 12 | 30 | 12.0 |
| **100** | **12** | **30** | 12.8 |
| 100 | 60 | 30 | 12.8 |
| 100 | 60 | 80 | 14.1 |
| 100 | 150 | 80 | 13.5 |

Leaving rounds at home for longer gains most, and has not been tried against deadlines. Stealing first within a group of cores that share a cache has not been built.

Simulated, three servers of 64 cores refuse 0.19% at 28 carriers a core and 2% at 32, where 48 of 4 cores refuse 0.05%, though they take a tenth less core time. I did not find which limit binds:
the reserve for a crash of one server in three, or the busiest sites' shards.

## The exact rules in 0.7.0

[Later changes](rounds-and-blocks.md) took away the rounds of idle slots, and shortened those of a late one.

All of a server's cores run `node/scheduler`.

- A **shard** (`server/shard`) has some of the sites, the same on every server, and its own queue, memory and held blocks. It talks only to the same shard of other servers.
  Every 35 to 100 us it has a *round*: reading, the protocol's *turn*, and sending. One core is its home, and any other takes a round that is 30 us overdue.
- **Readers** (`node/readers.h`) help a shard whose datagrams take more than a third of a core. Every 10 us an idle core may then receive a burst from its queue and verify it, up to eight at once, and the rounds only hand those bursts in.
  Nobody waits for a reader that stalls, so datagrams can change their order. The turn, sending, and datagrams that come in pieces stay with the shard, so for any one site those must fit one core.
- **Jobs** decode and encode, earliest deadline first. A job of under 25 us stays on the core that read its samples, unless 150 us of those wait or rounds keep that core busy. Any core steals the rest.
- **Heartbeats** have their own queue, and run before all else on any core. Two servers that share a slot send one every 100 us; with up to four shards, other traffic may stand in for it while the receiver reads promptly.
  On a silence, all shards take a round at once. Heartbeats also name any shard whose turn is 300 us overdue, and it is covered in the same way.
- Admission **shares** only counters. Liveness, the limit on held memory and the spool are shared under short locks.
