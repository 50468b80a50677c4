# An OCUDU gNB at true time

Release 0.7.1 left 62% of the PUSCHs and 81% of the PDSCHs of three full cells unserved. The aim was under 0.1%, through a kill, on half of the plain gNB's PHY time.

**Both hold if the gNB encodes its own PDSCHs. With the pool encoding, which is the default, both are missed.** A model made all of these runs.

## The set-up

OCUDU 28e9092 ran in test mode, with its control plane compiled without optimisation. Each of three cells had 100 MHz, 4T4R, DDDSU and two phones, which fill every slot: 4,800 PDSCHs of four layers and 1,200 PUSCHs a second in all. Three polling servers of three cores used UDP on loopback. The rest of `pool.yaml` was as the gNB printed it. The pool's folder was in memory, and the spools and the ledger on a disk.

OCUDU's dummy radio gives silence, a slot early. So a wrapper, which is not in the repository, handed in real PUSCHs as each slot ended, with new bytes and 23 dB on each antenna. It compared every block that passed. None was wrong. When the wrapper itself was late, the grid had noise or an earlier frame's PUSCH, and such a CRC failure counts as served. That was up to 3.5% of a run's PUSCHs.

The machine was a virtual AMD EPYC. The runs had 24 of its 32 CPUs, while the others compiled.

*PHY* is the CPU time of OCUDU's upper-PHY tasks and of the client's threads, in % of a core. *Unserved* is over both channels. With the pool encoding, it includes each PDSCH that the gNB had to encode.

## Five rounds by turns

Each run with the pool lasted 30 s, and the busiest server got SIGKILL half way. The plain gNB ran for 10 s. *Stalls* are those of over 300 us a second on a core, and the longest in ms, by `ranpool doctor` just before the run.

| round | plain: PHY | the pool encodes: PHY | unserved (PUSCH, PDSCH) | stalls | the gNB encodes: PHY | unserved (PUSCH) | stalls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 648 | 380 | 2.7% (1.1%, 3.1%) | 8.9, 35 | 284 | 0 (0) | 2.2, 36 |
| 2 | 632 | 360 | 7.7% (3.3%, 8.8%) | 2.2, 12 | 275 | 0.006% (0.03%) | 4.1, 22 |
| 3 | 593 | 376 | 3.8% (1.6%, 4.3%) | 3.7, 24 | 283 | 0.051% (0.26%) | 2.6, 20 |
| 4 | 615 | 342 | 0.86% (0.32%, 0.99%) | 1.1, 14 | 261 | 0.015% (0.07%) | 0.2, 5 |
| 5 | 607 | 363 | 4.1% (1.6%, 4.7%) | 0.4, 17 | 269 | 0 (0) | 1.9, 18 |

`max_proc_delay` was 10 with the pool encoding, which leaves a deadline of 3 ms, and otherwise 6, which leaves 5 ms.

The kill is not the cause of the miss: at most 12 PDUs were lost within 100 ms of it. Sending 5 Gbit/s of blocks and taking as many bits back keeps the client's two nodes at 70 to 80% of a core each, nearly all of it in copies and the kernel. So each stall takes several times its length to drain. Encoding all those blocks takes the gNB no more than handing them in and mapping the answers does.

## What each change gained

The first group is from a prototype on 0.7.1, on a quieter host.

| change | gain |
| --- | --- |
| The client's threads have a real-time priority, since OCUDU's workers pre-empt them | unserved PUSCHs from 23% to 0.3% |
| A site ends its turn after 250 us of sending | 21 lost plans to 9, in one pair |
| A PDSCH is precoded straight into OCUDU's grid | PHY from 40 to 20 a cell |
| Two copies fewer of the uplink | 12 points |

The next two are single runs of 3 s with the gNB encoding, each beside one with all changes.

| change | gain |
| --- | --- |
| The DU's workers equalise and compress, in place of the site | the site from 82 to 50, and the workers' PUSCH tasks from 32 to 58. The work mostly moved, to where there are many threads |
| UCI is read by ranpool's estimator and demapper | PUSCH tasks from 72 to 58 |

The last group is from single runs of 5 or 6 s, one after another, on a host whose noise changed between them. They show only the direction.

| change | unserved |
| --- | --- |
| at first, with the pool encoding | 61% and 86% |
| groups of carriers, so that all servers work, and layers in place of antennas | 33% |
| `max_proc_delay` from 8 to 10, 700 us for the bits to get from the site's gate to the gNB, and six workers in place of four | 4.1% |
| no pacing | 1.0% |

Polling on the site's thread, and an advance of 2.6 ms in place of 2.2, gained nothing. A guess that the site's wake-ups were its cost was wrong: it wakes only three times a slot.

**UCI.** The aim was to equalise only its elements. They are spread over the whole band, so the estimate is needed anyway, and a whole symbol then costs little. `UciReader` demaps the symbols that have UCI, and keeps its elements. It gave the expected bits for all nine standard vectors with UCI, four of them srsUE's. It still estimates a second time, beside the estimate for the layers.

## Overload

The prototype gave each slice a policy that could only forbid a whole slot (commit 52deb152). That delivered 22% less than no limit. The connector now caps the PRBs of each slice's turn.

The budget's own amount rises by a quarter after each slot that fits, and a wide block that overshoots is lost whole. So the `Ration` takes from the budget only that the pool is short. It stays at what has fitted, and tries more in single slots.

These runs of 3 s had real CRCs, and sent antennas over a link that was too narrow.

| link | phones | Mbit/s delivered, without and with narrowing | PUSCHs unserved | phones dropped |
| --- | --- | --- | --- | --- |
| 12 Gbit/s | 3 | 94, 188 | 49%, 9% | 0, 0 |
| 12 Gbit/s | 6 | 152, 205 | 25%, 6% | 0, 0 |
| 15 Gbit/s | 6 | 54, 210 | 46%, 6% | 2, 0 |

A refusal costs OCUDU more than one slot, since it goes on to a redundancy version that cannot be decoded alone.

Narrowing does not help if nothing is served, and OCUDU drops a phone after 100 failures in a row. Two runs with narrowing did drop phones: in one the servers had no CPU, and in the other the wrapper was late for half of the PUSCHs. A cell of which nothing is served now tries ever more rarely. With every PUSCH invalid for 3 s, no phone was dropped, against all three without that.

Those PUSCHs were wider than the link could ever carry. The connector now grants no more than `Cell::widest_pusch`, and that pool then delivered 296 of 323 Mbit/s.

## The radio emulator

OCUDU's `ru_emulator` fed one cell of 100 MHz and 2T2R through `ru_ofh` over a veth, at true time and through a kill. Its samples are random, so every PUSCH that is served fails its CRC.

| who encodes | seconds | PUSCHs unserved | PDSCHs unserved |
| --- | --- | --- | --- |
| the gNB | 10 | 39 of 4,004 | 0 of 16,079 |
| the pool | 8 | 40 of 3,206 | 223 of 12,876 |
| the pool, with 52 stalls a second | 15 | 334 of 6,015 | 2,230 of 24,155 |

4T4R did not hold. Uncompressed, OCUDU's one thread for the raw socket lost uplink packets, also in the plain gNB. Compressed, the random bytes include the exponents, and look like strong impulsive interference. **The receiver takes 3 ms for such a PUSCH,** in `survey`, `mend` and `take_out_spur`, where a clean one takes under 0.5 ms. A fifth or more then missed their deadline. A real jammer of that kind would cost the same, and that is not mended.

## A phone

srsUE moved 20 MB each way through six kills, in [the earlier set-up](real-stack.md#the-set-up), with polling servers and `RANPOOL_PRIORITY=97`. Its ZMQ radio sleeps 1 ms for each subframe on top of its work, so for true time that sleep was cut to 0.2 ms. The programs were from about half an hour before the last changes to admission.

| host | `time_scale` | runs | PUSCHs unserved | PDSCHs unserved | the transfer |
| --- | --- | --- | --- | --- | --- |
| quiet | 1 | 1 | 10 of 5,171 | 61 of 6,019 | whole, with equal sums |
| quiet | 2 | 1 | 6 of 5,474 | 11 of 7,975 | the same |
| 11 to 21 stalls of over 300 us a second, of up to 126 ms | 1 | 3 | 28 to 76% | 15 to 66% | under 14% done in 28 s |
| the same | 2 | 3 | 36 to 73% | 30 to 34% | under 39% done in 44 s |
| idle, but with 3 to 9 such stalls | 1 | 3 | 37 to 57% | 34 to 37% | 44 to 88% done in 28 s |
| the same | 2 | 3 | 1.9 to 5.7% | 1.8 to 6.2% | whole, with equal sums |
| the same, minutes later | 3 and 4 | 2 each | 10 to 19% | 4 to 6% | whole in three, and 70% done in one |
| the same, with `plan_lead_slots: 2` | 1 and 2 | 1 each | 35% and 19% | 23% and 7% | 19% and 63% done |

**So the least scale with under 0.5% unserved is 2, in one run that could not be repeated.** At 1 it was 0.63%, and the gNB encoded those PDSCHs itself. 56 of them had come late from the gNB, whose radio has no clock but the phone's pace. In the bad runs that radio slipped a frame 24 to 1,265 times, against at most once in the good ones. They had the `plan_lead_slots` of 5 that the gNB prints, and going back to 2 did not help. Slower time did not help either. I put it down to the host, but did not show that: the bad runs also had a build that was ten minutes newer, and 12 CPUs for the gNB and the phone in place of 18.

One earlier run at 1 was the harness's mistake: all three servers polled on one CPU.

## Not run

OCUDU's scheduler grants no PUSCH in a special slot, and always starts its carriers at point A. Its test phones cannot repeat. So the connector has met none of the three. Cells with two TDD patterns in one gNB, and PDSCHs of allocation type 0, were served.

## Narrow limits of the connector

While the pool refuses PUSCHs for want of room, the connector narrows the scheduler's uplink grants to what the pool has lately taken, and shares that evenly among the busy cells. It widens them again in steps. A cell of which nothing is served tries ever more rarely. While the site is not in service, only random access gets grants.

A PUSCH that the pool has not served leaves the phone's MCS alone, because OCUDU is given an infinite SINR for it. OCUDU's metrics then show that phone's mean SINR as 99.9 dB, as -99.9 dB, or not at all. It still counts towards `max_consecutive_kos`.

- OCUDU's metrics lack the PUSCH's RSRP.
- The gNB exits if its generic PDSCH processor has a `max_pdsch_concurrency` of 1.
- Above a `time_scale` of 40, a stop may outlast the 5 s after which OCUDU kills itself.

With `ru_emulator`, compression is off because random exponents look like a jammer, which takes the receiver 3 ms a slot. It needs its own namespace because OCUDU's raw sockets hear every interface.
