# Taking over from a dead server

**Problem.** A server's blocks must be queued on survivors within 300 us of its last act, with their HARQ soft state. Cores here stall for
over 100 us several times a second, so the detector will often be wrong, and being wrong must cost little.

## Three trade-offs

All are built, as scenario keys. Figures are simulated: `scenarios/crashes.yaml` for 3.2 s, with the five kills that had at least 50 code blocks in flight.

| variant | shared link, Gbit/s | extra bytes in the office | pool CPU, s | reassigned in, us | blocks on time | soft buffers kept |
| --- | --- | --- | --- | --- | --- | --- |
| **default** | 10.07 | 2 MB | 20.8 | 207 to 278 | 493 of 493 | 106 of 106 |
| `sample_copy: resent` | 10.07 | 323 MB | 19.2 | 514 to 582 | 489 of 489 | 106 of 142 |
| `hedge: always` | 10.07 | 990 MB | 29.1 | 87 to 148 | 478 of 478 | 111 of 111 |
| `soft_state: soft_bits` | 10.07 | 1,111 MB | 21.6 | 199 to 332 | 565 of 565 | 124 of 124 |
| `soft_state: none` | 10.07 | 0 | 20.8 | 146 to 241 | 500 of 500 | 0 of 106 |

**Mirrored samples, against sending them again.** Resending saves 8% of the CPU, more than we expected, and the 3.2 GB that the switch copies to
standbys' ports. At this load every block was still on time. But it takes two more trips over the fibre, and a quarter of the soft state dies with the
owner, since the standby fetches it only when a retransmission is planned. Mirroring stays.

**Hedging on silence, against always decoding twice.** Always is 130 us quicker and costs 40% more CPU. It saved no block that silence lost.

**Kept samples, against soft bits.** Soft bits must be computed and shipped for every failure: 600 times the bytes, for nothing. Kept samples are
already on the standby.

Soft state matters only in a fade. With the usual 10% of errors, 95 of 106 retransmissions passed without it. In a 4 dB fade, with the real decoder,
436 of 440 passed with it and none of 441 without.

## Heartbeats

| scheme | what it cost |
| --- | --- |
| Every 100 us between any two servers that share a site | 40 servers have 10 such partners each: 50 datagrams a slot, a third of a core. Simulated Kestrel's pool was busy for 17.1 s in 0.3 s of air time |
| Only while blocks are in flight | About 12 s. But the wait for silence could start only when the samples came, up to 170 us after the death. Live, 3 of 8 kills were under 300 us |
| **The same, and from the grant on for a block of 4 code blocks or more** | Live, 15 of 15, at a lower load that also keeps the survivors out of overload |

The first two CPU figures are from different cost fits, so take the direction only. Most small blocks are decoded before their first heartbeat is due, and then the copy is the heartbeat.

## Wrong suspicions

They are harmless to the promises, as designed. They were not harmless to capacity.

- A suspicion first made the standby encode every open downlink slot of the suspect. With ten busy servers a tenth of the downlink was encoded twice. The
  standby now waits until half of the owner's window has gone.
- Covering lengthens a server's turn, which delays its own heartbeat, which makes it a suspect. Simulated at 75 sites, such storms lasted ten slots and missed 0.4% of all slots.
  Each wrong suspicion after the first now adds 100 us of patience, fading over 3 ms: 0.01%.
- That patience set the *rate* of wrong suspicions, at one in 3 ms for each pair, and live servers near their limit ran at just that rate. A server that is over 55% busy now remembers each for 200 ms.
  At 124 sites on 4 servers of 3 cores, one run each, suspicions fell from 5,407 to 138 in 2 s, refusals from 93% to 0.7%, and late slots from 2.3% to 0.02%. The price is a takeover up to 400 us later on a busy pool.
- Live, 57% of wrong suspicions followed a gap of under 200 us. The clock at the end of a turn was up to 50 us past the last reading of the socket. Silence is now judged by that reading, which halved them.
- A block that a partner was late with was copied back to that partner, and waited there. It now goes to a spare.

## Two thousand blocks

We expected the takeover's own cost to be the difficulty, and it is not: a block of 35 code blocks is one job. The difficulty is to get 2,000 in flight.
Admission keeps the queue under 650 us, and a server's turn handles about 30 full carriers a slot, so at the default deadline no setting that we tried passed about 1,700. The
simulated scenario has a deadline of 3 ms and the live one 6 ms.

The history first dated a takeover by the start of its turn, which would have hidden the time spent queueing. It is now dated when the turn's last block has been queued.

## Where the 300 us go

Live, about four takeovers in ten took longer. The prototype's medians on Zen 5 were 336 to 346 us on memif, and 266 on the rig's card. A trial build wrote down each step of a takeover on DPDK.

| step | us | |
| --- | --- | --- |
| from the dead server's last datagram until it counts as heard | 14 to 98 | Its way takes about 12. The rest is the wait for a poll, since DPDK has no time stamps |
| the silence | 200 | |
| until a core takes the heartbeats' round | 2 to 15, and a few up to 60 | |
| until each shard's round | 3 to 30 | |
| making the jobs | 2 to 35, and a few up to 70 | One shard has most of them |
| a burst of datagrams and the finished jobs, which came first | not traced | |

**A silence now counts from when the last datagram came.** Each poll bounds an arrival from both sides, and the sender's clock says when it left. So the least delay between the two clocks can be learnt, whatever their offset. On UDP and in the simulator arrivals are dated already, and nothing changes.

That alone took away some of the patience, and wrong suspicions rose. In a traced run most came in groups, when a thread of the rig's switch stalled and all peers fell silent together. So the earlier date counts only if some other peer has been heard since, or there is no other.
One run of 10 s with no crash changed its rule every 10 ms:

| rule | suspicions | milliseconds with any |
| --- | --- | --- |
| from the poll, as before | 76 | 30 |
| from the arrival | 122 | 45 |
| **from the arrival, if another peer has been heard since** | 73 | 34 |
| the same, 20 us later | 101 | 37 |

The last row should have been lower than the third, so the noise is about as large as the differences. In whole runs by turns the new rule had more suspicions, below, but those builds differed in other changes too.

**A shard now covers before it does anything else.** The round after news of a peer reads no datagram and takes back no job, and another round follows at once. The simulator still reads for 10 us first.

These are all the runs, at true time on a shared Emerald Rapids. The pool had 4 servers of 2 cores and 16 carriers with the traffic of `crashes.yaml`, which is more than it carries there: it refused 48 to 62% of PRBs. Kills were 0.5 s apart, and 0.55 in the last run. A restart took about as long, so the last victim was often not yet back.

| build | within 300 us | median | worst | suspicions a second | soft buffers kept |
| --- | --- | --- | --- | --- | --- |
| before | 6 of 10 | 290 | 440 | 46 | 58 of 58 |
| before | 15 of 25 | 286 | 376 | 20 | 99 of 99 |
| before | 18 of 25 | 265 | 405 | 18 | 133 of 133 |
| from the arrival, and 20 us more | 23 of 25 | 256 | 343 | 25 | 159 of 161 |
| from the arrival, and 10 us more; by turns with the second row | 25 of 25 | 241 | 289 | 31 | 137 of 137 |
| and only if another peer has been heard; by turns with the third row | 24 of 25 | 243 | 305 | 28 | 110 of 110 |
| the same, with later changes elsewhere | 41 of 50 | 264 | 380 | 24 | 396 of 396 |
| and the shard covers first | 23 of 25 | 246 | 366 | 21 | 197 of 205 |
| **the same** | 46 of 50 | 239 | 402 | 29 | 250 of 253 |

**The aim of 48 in 50 was missed.** In the two slow takeovers that were traced after the last change, the suspicion itself came 60 and 76 us after the silence was over. The second probably waited to hear another peer. One kill in the third row and one in the sixth queued nothing, and count as within.
Where lost soft buffers were traced, the server that lacked them had been the last victim and had only just returned. In this overloaded pool 5 to 9% of the code blocks in flight were not on time.

## The exact rules in 0.7.0

| Event | After | What happens |
| --- | --- | --- |
| A partner falls silent | 200 us; up to 600 after false alarms | The other server decodes from the samples that it has, encodes the downlink, and copies to a spare |
| A site gets no echo from a server | 4 ms | It names a new pair, with the standby as owner. A site that hears no server keeps its pair |
| A server alone does not hear the site's upper node | 22 ms | The site moves to another, until it does |
| A server's decoder fails nine blocks in ten | 64 NACKs | The site moves to another for 4 s |
| A server loses a tenth of its packets, or stalls most of the time | under 50 ms | The site moves to another, until that one is well again |
| The owner and the standby give each other up, as when the pool splits | 4 ms | The site takes a standby that reaches the owner. Each part of the pool has only its own share of the link, so a small part refuses more |
| A server answers probes, and gets no plans | 4 ms | The site tries it ever more seldom, down to every 4 s |
| An upper node falls silent | 22 ms | If the applications share their storage, the others take its sites. Their claims keep it from saving or confirming anything more. This needs the map's store |
| A server returns | 1 ms | It stands by and fetches soft state, and owns the site again after a full round of HARQ |

Soft state is the samples of a block's failed attempts, kept for `harq.soft_state_ms` after a plan last named it. Losing it costs only time.
