# Watching and checking a pool on many machines

## Metrics and logs

**Problem.** The slot path may not allocate, lock or format, and a log must not flood when 240 sites fail together.

| option | verdict |
| --- | --- |
| prometheus-cpp's own counters, and an asynchronous logger, called from the nodes | not built: the logger formats and takes a lock in the caller, and neither exists in the simulator |
| Read the counters that nodes keep anyway, from another thread | chosen |

The price is that a log line says how many and where, and never which block; the history has that. An hour's flood on 240 nodes
makes at most 64 lines, which add up to it exactly (a test). A run on 44 machines logs about 350 lines in all.

Each datagram gained one step, the replay check: 3 ns with a warm cache (`bench_ops`). Carriers per core was not measured
before and after.

## Saying why two nodes disagree

The envelope has 32 bits for the settings and version. A hash of them can only say "different".

| option | verdict |
| --- | --- |
| A message with all settings, sent on a mismatch | not built: another version must be able to parse it, and it answers strangers |
| A few bits for each setting | not built: with 17 terms, a quarter or more of real differences would go unseen |
| A sum of the settings with odd weights, modulo 2^32 | chosen |

An odd weight has an inverse, so one changed setting always shows, and the difference gives back its value. Two changes pass for
one when the quotient happens to be in range, which a test bounds at 0.2%. That can mislead a log line; the datagram is still dropped.

## A site's key could sign for any server

Found by reading, while writing the test that it could not. The key was chosen by the first site among sender, receiver and second
receiver. So "from server-0, to site-2, also to server-1" was checked with site 2's key, and server-1 took it as server-0's. The
existing test had tried only one receiver. Such envelopes now have no key at all.

## Replays

Comparing a datagram's time with the receiver's clock would make dropping depend on clocks. It is compared with the same sender's
newest instead. The check is in the live runtime alone, so the simulator still throws every replay at the protocol.

Lives were counted in memory that a reboot clears. A server would have come back as life 1, and been ignored or taken for its dead self.

## Clocks in the check

| option | verdict |
| --- | --- |
| A tolerance in the checker | not built: offsets were up to 239 us of air time, and an ACK sent before its copy is early by far less |
| Probe messages | not built: one more protocol, to measure what every datagram already carries |
| Least delay each way, from ordinary traffic; shift the histories, and allow no slack | chosen |

Among servers the doubt was 1 to 3 us on four machines. To a site it was 77 to 80 us, of which 75 are the emulated fibre, whose two
directions are equal. Stepping the clocks by the first run's offsets cut their spread from 239 to 46 us, and early samples from 75,756 to 0.

Wrong guess: that the first run would fail uncorrected. It passed, because the sites' clocks happened to be ahead, which hides
early ACKs and invents none. So the correction made that check stricter.

**A false alarm for promise 1.** On five machines (87ab957, stretched 40 times), `ranpool check` found 10 and 133 blocks delivered before their ACKs in two
runs, and the second checker 10 and 128. A server had stepped its clock back by 225 us before it first wrote to the upper node, so that trip seemed 225 us
long. Its doubt, 116 us, still beat the route through a site, with 150 us of fibre. The upper node's clock was put 110 us out.

| option | verdict |
| --- | --- |
| Each datagram carries its sender's correction | not built: exact, but a wider envelope for the checker's sake |
| The middle of the bounds that all trips give together | not built: worked by hand, it was still about 90 us out |
| Take the emulator's known delay out of the doubt | chosen: a step follows a trip to a site, so such a trip always came before it |

The same histories then pass both checkers, which are unchanged. The largest doubt fell from 116 and 123 us to 34 and 33, and is 1.4 to 2.2 us on 44 machines.

## History that dies with its machine

| option | verdict |
| --- | --- |
| Sync before each ACK | not built: a sync takes a fifth of the deadline |
| Cut the machine off, copy its history, then destroy it | rejected: that tests a partition |
| Sync every 20 ms, copy the folder, and count what falls in the gap | chosen |

Peers know when a life last spoke, which bounds its gap. A power cut left gaps of 0, 81 and 105 us of air time. A machine destroyed 1.5 s
after its copy left 5.2 ms. The blocks concerned are reported, and are not silently passed.

## What only real machines showed

A machine does not die at one instant for all its flows. When one was destroyed, its partners acted as if it had answered 7 attempts
whose verdicts never reached the sites. The likely cause is that its receipts got out and its verdicts, sent first, did not; its own
history of that moment is lost. A killed process on loopback cannot do that. It cost time, and no data.

With clocks 239 us apart, servers sent each other 259 MB of soft state, against 1 MB with clocks set (another seed). The cause is not known.

## Fragments

**Problem.** Copies and submissions are up to 60 kB, and a little loss fills the kernel's memory for fragments ([finding 7](audit.md)).

Five virtual machines with an MTU of 1500, on 87ab957: 3 servers, 48 carriers, seed 8410, 1.5 s **stretched 40 times**. Every machine lost 3% of what it sent
for 8 wall seconds. Each row was played once, and kept promises 1 to 4 by both checkers once `gather` was mended as above. The share on time leaves out the loss and 50 ms of air time after it.

| `fronthaul.mtu` | `ipfrag_time`, `ipfrag_high_thresh` | a server reassembled nothing for | most memory on a host | on time | downlink blank | blocks delivered |
| --- | --- | --- | --- | --- | --- | --- |
| 9000, as in the finding | 30 s, 4 MB | 28 to 29 s | full | 40.5% | 52.2% | 62,646 |
| 9000 | 1 s, 256 MB | never | 23.9 MB | 100% | 6.1% | 99,804 |
| 1500 | 30 s, 4 MB | 27 to 28 s | full | 39.4% | 51.8% | 68,265 |
| 1500 | 1 s, 256 MB | never | 6.5 MB | 100% | 5.5% | 100,199 |
| 1500 | 1 s, 4 MB | never | full | 100% | 5.4% | 100,111 |

The kernel's counters were read twice a second. The package ships the settings. The last row shows that the timeout is the cure; the memory is for true time,
where these peaks would be 40 times as high. That is untried. The rows with 256 MB also had socket buffers of 16 MB in place of this kernel's 4. Only in the third row
did sockets overflow: the servers fell behind during the outage, and dropped 232,000 datagrams. The network had no ARP, so the advice on dead neighbours is untried too.

Wrong guess: that a `fronthaul.mtu` that fits the path would soften it. The office's datagrams alone fill the memory.

### With and without the kernel settings

Measured with 8 s of 3% loss in a 60 s run, on five virtual machines with an MTU of 1500: 48 carriers, **in time stretched 40 times**.

| | Linux's defaults | with the file |
| --- | --- | --- |
| each server got no long datagram for | 27 to 28 s | under 0.5 s, if at all |
| admitted slots on time, outside the loss and the 2 s after it | 39% | 100% |
| downlink slots blank, over the whole run | 52% | 5.5% |

At true time the same loss breaks 40 times as many datagrams a second, and may fill even 256 MB. That memory is free again a second after the loss ends.

## Kestrel's late slots on 44 machines

On c969362 with the mended `gather`, stretched 300 times, seed 8421 missed promise 5 (99.884% by the second checker), and seed 8422 escaped only because its misses fell just after
the partition. Promises 1 to 4 held in all three runs below, by both checkers. The scenario and faults were those of [Operations](operating.md#kestrel-on-42-machines-with-010),
except that the first run's power cut lasted 3 ms, at 0.36 s. In the first two, the sites had two machines of their own.

| | seed 8421 | seed 8422 | seed 8421, sites on the switch's machine |
| --- | --- | --- | --- |
| admitted slots on time | **99.841%** of 383,754 | 99.903% of 382,357 | 99.985% of 383,208 |
| promise 5 by `ranpool check` | missed, but excused by the partition | kept | kept |
| by the second checker, which leaves out only the partition and the 50 ms after it | **broken, 99.884%** | 100%: both hold-ups fell in those 50 ms | 100% |
| late slots: at hold-ups, in the partition, at the two crashes | 565, 44, 0 | 320, 49, 0 | 0, 57, 0 |
| packets that the switch dropped | 298 | 254 | 0 |
| blocks acknowledged, all of them delivered | 613,590 | 606,653 | 613,266 |
| of those, second copy unverified | 65 | 201 | 28 |
| blocks spooled, mostly by the servers that were cut off | 260 | 142 | 203 |
| users that left and ended | 24,945 | 24,562 | 24,945 |
| surge of 4.7 to 4.9 times the usual demand: on time, link fill | 100%, 95% | 100%, 95% | 100%, 95% |
| code blocks in flight, all of them on time: lost machine, power cut | 28, 2 | 7, 18 | 10, 22 |
| downlink slots blank, of about 512,000 | 36 | 49 | 49 |
| spread of the clocks, in air time | 194 us | 200 us | 277 us |

A site whose two servers were cut off together lost 11 to 15 slots before it moved to its spares. The other misses came in four bursts of two or three slots, each with the switch's queue full.

| suspect | evidence |
| --- | --- |
| Servers granted more than the link | no: those slots admitted as many PRBs as their neighbours |
| The sites or the switch ran late | no: samples left on their usual schedule, and no node recorded a stall |
| The network bunched the samples | yes: just before each burst, verdicts for one machine's sites came up to 450 us late, and the other's did not. With no ranpool running, 90 s of UDP at 170 Mbit/s from that machine was held up in 7 different seconds, by 90 to 120 ms. From the other it never was, by 20 ms |

Wrong guess: that the machine was bad. Its replacement was held up alike, so it is the tunnel. One control followed, with the sites on the switch's machine: the queue
peaked at 497 kB, and the only late slots were in the partition.

Admission fills 95% of the link and counts on the sites' pacing, so a network that bunches 350 us of half the traffic overflows 1 MB. Neither checker can see a delay
between a site and the emulator, so these slots are not rig-late, and they were left counted against the pool.

## Kestrel on ecaa524

The scenario, machines and faults were those of [Operations](operating.md#kestrel-on-42-machines-with-010), which now has a later run. Time was stretched 300 times.
All five promises held in both runs, by both checkers.

| | seed 9601 | seed 9602 |
| --- | --- | --- |
| admitted slots on time | 99.987% of 386,368 | 99.989% of 383,174 |
| late slots, all in the partition or the 50 ms after it | 49 | 42 |
| blocks acknowledged, all of them delivered | 615,350 | 613,424 |
| of those, second copy unverified | 290 | 262 |
| users that left and ended | 24,576 | 24,452 |
| surge of 4.8 and 5.0 times the usual demand: on time, link fill | 100%, 95% | 100%, 95% |
| code blocks in flight, all of them on time: lost machine, power cut | 7, 72 | 37, 11 |
| downlink slots blank, of about 512,000 | 50 | 35 |
| spread of the clocks, in air time | 203 us | 238 us |

## Kestrel on 870dc73

As above, with time stretched 300 times. All five promises held, by both checkers.

| | seed 9950 |
| --- | --- |
| admitted slots on time | 99.990% of 384,685 |
| late slots, all in the partition or the 50 ms after it | 38 |
| blocks acknowledged, all of them delivered | 615,258 |
| of those, second copy unverified | 45 |
| users that left and ended | 24,547 |
| surge of 5.2 times the usual demand: on time, link fill | 100%, 95% |
| code blocks in flight, all of them on time: lost machine, power cut | 32, 17 |
| downlink slots blank, of 511,290 | 36 |
| spread of the clocks, in air time | 237 us |

## Kestrel on 42 machines, with 0.1.0

960 carriers with the LDPC decoder, **in time stretched 300 times**: 0.4 s of air time took 120 s. Each of the 40 servers ran its 16
threads on an AMD EPYC virtual machine with one core, with keys, a spool on its disk and the kernel settings that 0.1.0 shipped. One more machine (8 cores) ran
the switch and the sites, and one (4 cores) the upper nodes. The network had an MTU of 9000 and was tunnelled through user space, and no daemon kept the clocks.
This shows the protocol across machines, and nothing about speed.

```sh
ranpool configure scenarios/kestrel.yaml --set seed=10050 --set time_scale=300 --set duration_s=0.4 --set traffic.user_stay_s=1 \
    --set 'events=[{at_s: 0.05, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 0.1}]' ...
```

`server-7`'s machine was destroyed during the surge, and its folder had been copied about once a wall second. `server-20` and `server-21` were cut
off from 0.2 to 0.25 s. `server-30`'s machine lost power from 0.31 to 0.34 s.

**Promises 1 to 4 held, by both checkers, and promise 5 did not.** Slots on many servers were late for 5 ms from 0.367 s, with no fault in force and for a reason that is not known.
`ranpool check` excuses the whole run for its partition. The second checker excuses only the partition and the 50 ms after it. [Three other seeds](#kestrel-on-ecaa524), on earlier commits, kept all five.

| | seed 10050 |
| --- | --- |
| admitted slots on time | 99.83% of 384,801 |
| of those that promise 5 covers | **99.79%** of 283,515 |
| late slots: in the partition, from 0.367 s | 46, 595 |
| blocks acknowledged, all of them delivered | 610,551 |
| of those, second copy unverified | 138 |
| users that left and ended | 24,148 |
| surge of 4.8 times the usual demand: on time, link fill | 100%, 95% |
| code blocks in flight, all of them on time: lost machine, power cut | 34, 7 |
| downlink slots blank, of 512,034 | 824 |
| spread of the clocks, in air time | 550 us |

The surge is refused in part, which alone keeps the run from being `held`. The sites share the switch's machine because the tunnel from another machine held their samples up for 0.1 wall seconds at a time.
Such bunching overflows the queue in front of a nearly full link, and [has broken promise 5](#kestrels-late-slots-on-44-machines).
