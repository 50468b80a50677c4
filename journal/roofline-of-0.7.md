# The roofline of a carrier-slot in 0.7.0

[The roofline](roofline.md) has today's figures. Several options that lost or were not built here have been built since.

**Problem.** A carrier-slot of `busy-hour.yaml` cost 0.6.0 about 50 us on Zen 5 and 80 on Zen 3, and the floor is about 9 on Zen 5. The aim was 0.55 of that cost at two carriers a core on DPDK, and 0.75 for `capacity.yaml`.
This entry is about the cost outside the PHY. Floors are arithmetic, and (est) marks an estimate.

**Result. Both aims were missed by far.** These are four pairs of live runs of 3 s, by turns at true time on a noisy 32-vCPU Zen 3 virtual machine, with a fresh seed for each pair.
The new build is be579079, which has the faster PHY too, with the rig's change below. No host with AVX-512 was quiet enough for such runs.

| on DPDK | 0.6.0, us | new, us | ratio |
| --- | --- | --- | --- |
| `busy-hour.yaml`, 2 carriers a core | 80.5, 79.6, 88.9, 87.3 | 76.4, 74.6, 89.1, 86.3 | 0.95, 0.94, 1.00, 0.99 |
| `capacity.yaml`, 8 a core | 29.3, 30.7, 37.2, 33.0 | 27.7, 31.0, 33.1, 28.3 | 0.95, 1.01, 0.89, 0.86 |

In the busy hour 0.6.0 does less for that time. It delivers 74 to 96% as much uplink, and blanks 8 to 9% of the downlink against 0.3%.

## Where the time goes

A busy carrier-slot has 15.6 kB of samples and 5 kB of downlink blocks. Both go to two servers, so with the copies of decoded blocks the servers receive 43 kB and send 11 (est). At two carriers a core it takes 6.5 rounds.

These are microseconds, by timers in a live pool at true time on a 32-vCPU Zen 3 virtual machine, over six runs of 15 s. They include the new keyed check, and the PHY of d707f081. The timers themselves add a little.

| stage | median | range | floor on that host (est) | what the floor assumes |
| --- | --- | --- | --- | --- |
| receiving: memif's copy is about 6, and joining pieces 1.4 | 9.7 | 9.0 to 9.8 | 0.3 | a card, and nothing joined |
| the keyed check of what arrives | 5.1 | 4.6 to 5.5 | 2.3 | only the owner's 22 kB, at the 10 GB/s that it reaches |
| sealing and sending | 4.6 | 4.5 to 4.8 | 1.3 | sealed where the card reads it |
| gathering samples for the PHY | 2.4 | 2.2 to 2.5 | 0.2 | only the headers are read |
| handling datagrams | 6.0 | 5.3 to 6.2 | 2 for these four rows | |
| turns, with admission and heartbeats | 6.6 | 5.9 to 7.0 | | |
| the results of jobs | 1.9 | 1.8 to 2.1 | | |
| the scheduler | 2.4 | 2.1 to 2.5 | | |
| **outside the PHY** | **39** | | **6** | |
| the PHY, with the encoder's copy into datagrams | 44 | 40 to 46 | | |

So the server is six times its floor outside the PHY. About 9 us of that is the rig's (est), since a card copies nothing. The protocol's 15 us have no peak: in a replay none of its functions takes over 1% of the server.

## Measuring

Separate runs differ by 7%, so two other instruments were used.

- **The duel.** `bench/duel/duel.py` replays one server's traffic to several builds that share one CPU. Each one's clock stands still outside its turn, so it works on a loaded machine. Equal builds read 1.001, from 1.000 to 1.003.
  Frames come cold from memory, much as from a card. It sees neither the driver nor what crosses between cores. Its figures here are of `busy-hour.yaml` at two carriers a core, on a loaded Emerald Rapids.
- **Arms in one live run.** A trial build changed its behaviour every 10 ms, on all servers at once, and added up each stage's time for each arm. That resolves about 0.1 us of a stage. Its figures here are of the Zen 3.

The duel of two whole pools in `paths/slot_path.patch` was not taken over, since it needs 32 idle cores.

## Each change by itself

| change | gain | instrument |
| --- | --- | --- |
| [The keyed check at 256 bits](keyed-check.md), on processors without AVX-512 | from 15.7 us to 7.5, which is 8% of the server | live |
| That check fetches 2 kB ahead | 1.8%. It costs 0.15 us behind memif, which has just copied the bytes | duel; live |
| A round reads the clock four or five times less | 1.2 to 2.0% | duel |
| O-RAN's headers are compared with what they must be | 0.6%, which is at the limit of the instrument. Nothing on `capacity.yaml` | duel |
| The start of the next datagram is fetched while one is handled | 0.6 to 1.7%. Nothing behind memif | duel; live |
| **The rig alone:** memif's frames are fetched only at their start. This is not applied, and is in `paths/memif_starts.patch` | 0.5 to 0.9 us, and 0.1 to 0.3 on `capacity.yaml` | live |

## What lost

| tried | result | instrument |
| --- | --- | --- |
| Loading a burst's lines before memif copies them: frame by frame, four frames at once, or in bursts of four | the copy gains 1 us, and the loads cost 2 | live |
| The same before gathering samples, and before sealing | 0.3 us worse | live |
| No prefetching at all in gathering, encoding and sealing | nothing | live |
| The rig's senders write through their caches | nothing | live |
| Another core takes a round after 110 us, not 30 | half as many such rounds, and no time | live |
| No readers; jobs under 100 us stay on their core; idle cores look a quarter as often | under 0.5 us each | live |
| Fewer writes to what all cores share: the history's last act, and each sender's last datagram | 0.1 us | live |
| The arena keeps 1 MB of each large size, not 64 kB | nothing | live |
| Huge pages for the code | 1.008 | duel |
| Huge pages for the heap | 0.984 to 0.998 in three duels | duel |
| Our own keyed check at 512 bits | 1.004, and 0.987 with a prefetch that ran on into the next datagram | duel |

## Not built

| option | at most | why not |
| --- | --- | --- |
| A standby that leaves samples and submissions unchecked | 3.2% in a duel that skipped those checks altogether, and about 2 us behind memif (est) | A busy site's slot has about 20 blocks, and one in twelve fails. So a standby needs some samples of four slots in five (est). A takeover would begin with 30 us of checks for each site (est), and must not be slower |
| Frames with no copy in the rig | about 6 us (est), as the check would then wait for memory | No real server would gain. The switch would copy every frame, and no driver would be tested |
| An equaliser that reads the datagrams | 2.4 us, of which the wait for another core's lines would stay | At an MTU of 9000 most symbols of a wide block are cut in two, and the receiver reads across symbols |
| Rounds 100 us apart at any load | 2 us live, and 3.3% in a duel | It adds delay, and a full pool has such rounds already, so it would carry no more |

Large servers were not worked on. At 16f391b a core of 24 did 76% of what a core of 4 did, and `paths/slot_path.patch` has the trials since.

**What to try next.** Give each run of samples a tag of its own, which the decoding job checks as it copies. The shard would then read only headers, the standby would check nothing, a takeover's checks would be spread over the cores,
and [readers](readers.md) might go. It changes the wire, and a damaged run would have to be told from a whole one after the job has begun.

## Wrong guesses

- That the protocol's cost had a few large causes, such as lines that all cores write. Each was worth 0.1 us or nothing.
- That memif's copy waits for memory. It takes 5 us of its 6 with the lines already loaded.

## A second attempt

**The aims were missed again.** The best trial gained about 3.5 us of 87 on Zen 3, and none was applied.

By a tap in the simulator, a carrier-slot of `busy-hour.yaml` at two carriers a core has these datagrams. Confirmations nearly always ride with submissions, so cumulative ones would save no packet.

| | datagrams | kB |
| --- | --- | --- |
| sites to servers: samples; plans and clocks | 3.7; 0.5 | 32.9; 0.1 |
| upper nodes to servers | 0.6 | 10.6 |
| between servers: heartbeats; dealing the link; copies, receipts and notes | 1.6; 0.5; 0.45 | 0.1; 0.05; 1.2 |
| servers to sites | 1.2 | 7.5 |
| servers to upper nodes | 0.24 | 1.2 |

These are microseconds at 544d9e83, from one live run each at true time on a 32-vCPU EPYC without AVX-512. Finer timers than above add about 3 us (est). On UDP 46% of the uplink was refused, so its PHY did less.

| stage | DPDK | real UDP packets |
| --- | --- | --- |
| receiving and joining | 9.5 | 17.0 |
| the keyed check, both ways | 6.6 | 6.1 |
| sending | 3.0 | 18.4 |
| heartbeats, with their packets | 3.5 | 18.7 |
| handling datagrams | 6.4 | 6.6 |
| turns, results and the scheduler | 12.9 | 14.0 |
| gathering samples, checking blocks, and filling the downlink's datagrams | 4.1 | 4.1 |
| the PHY | 40.9 | 40.1 |

Every copy runs at 7 to 12 GB/s, so each pass over a kilobyte costs about 0.1 us.

| change | gain by itself, us | instrument | fate |
| --- | --- | --- | --- |
| [AEGIS in place of GMAC](keyed-check.md) | about 3.5. With AVX-512 it may cost 0.6 (est) | its stages, in six pairs of runs | `paths/aegis.patch` |
| **The rig alone:** only the start of memif's frames is fetched | 1.1 in its stages, in each of three runs. The whole server changed by +0.6, -1.1 and -1.2 | arms | `paths/memif_starts.patch` |
| The downlink to the owner only | about 1.3 | its stages, in those pairs | `paths/owner_only.patch` |
| The downlink leaves three datagrams at a time | 1.8 to 2.0 in sending on UDP, and nothing on DPDK | arms | not applied, since its bursts were not tried on a full link |
| The standby skips its check of samples, as a bound | 1.5 with GMAC, so about 0.6 now (est) | arms | not built |
| Rounds 100 to 120 us apart | 0.5 and 2.7 of the whole server, and 2.4 on UDP | arms | lost, as before |
| No readers, and another core takes a round only after 150 us | 1.4 and -0.3, and 2.1 on UDP | arms | lost |
| **The rig alone:** memif's `bsize` is raised, so that it should take buffers one at a time | nothing | separate runs | lost |

With AEGIS and the owner's downlink together, the whole server took 84.6, 83.0 and 84.7 us on DPDK against 84.3, 86.5 and 86.6. On UDP it took 121.6, 117.9 and 123.1 against 125.9, 126.4 and 124.1.
So separate runs show less than the stages do. The decoder, which had not changed, was 0.5 to 2.2 us slower in those three runs on DPDK, and whether that is chance is not known.

### The downlink to the owner only

The standby gets a submission's header. It asks the upper node for the blocks when it suspects the owner, or when the owner has not said in time that it has sent them. The upper node keeps them for four slots.
In 20 simulated crashes, spread over a slot, it blanked none of 75,011 slots, as before.
But it is one more message and one more timer for 1.5%, and the upper node's own gain was not measured. It was not applied, since it had met neither the long search nor the live fault tests.

### Considered, and not built

- **No first transmissions for the standby** would save about 6 us (est). But a takeover then needs two trips over the fibre, which [took 514 to 582 us](takeover.md).
- **Timers that wake a shard only for open slots** would save about 1 us (est), and nothing on a full pool. A stalled shard is noticed by its missed wake-up, so that would take longer.
- **memif with no copy** needs the switch to copy 7.5 GB/s in an uplink slot at two carriers a core (est).

On UDP the largest item left is the heartbeats, at 15% of these small servers.
