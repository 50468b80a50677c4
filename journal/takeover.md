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
