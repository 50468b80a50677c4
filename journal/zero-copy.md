# Who copies a frame on DPDK

**Problem.** Under `ranpool run`, memif's driver copied every frame in the server, in both directions, and the standby's samples too. No real card makes a server do that. It cost 3 to 9 us a carrier-slot on Zen 5 and 8 to 10 on Emerald Rapids, mostly inside the uplink's window.

**Result.** The server now runs memif's zero-copy mode and costs what it does on the rig's card. **The copying has moved into the rig's switch, and no real server gains by it.** The measured server is only nearer to a real one.

Figures are microseconds a carrier-slot of `busy-hour.yaml` on 4 servers of 2 cores, live at true time for 3 s under `perf`. The host was a shared Emerald Rapids virtual machine, of which the run had 22 CPUs. Each is one run unless it says otherwise.

## The options

| option | the server | the rig | |
| --- | --- | --- | --- |
| memif copies, as in 0.7.1 | copies 38 kB in, and 11 kB out twice | passes descriptors | Tuning had gained [under 1 us](roofline-of-0.7.md) |
| The rig's card, `fronthaul.driver=card` | is lent frames where their senders wrote them | passes descriptors | No code of DPDK runs. It stays, and is reported apart |
| memif carries only a frame's head, and the rest is lent as by the card | as on the card | passes descriptors | Not built. It would be the card under memif's name |
| Senders write straight into the mbufs that a server offers | copies nothing | writes samples twice | Not built. A ring is filled in order, so a frame on the fibre would hold up a copy between servers, and a killed sender would leave a hole |
| **memif's zero-copy mode** | runs the code that it runs on a real card, with no shim | copies every frame, as DMA would | chosen |

The driver copies nothing only as memif's client, which owns the memory. So each life of a server shares its rings and mbufs with the launcher, and that hands them on to the switch. The launcher keeps the connection, so a killed switch takes no link down. A stalled thread of the switch can write only into the memory of the life that it knew.

## What it gained

| | the server | by `perf`: the driver and `memmove` | PRBs refused, % |
| --- | --- | --- | --- |
| 3 a core, the prototype: memif copies; the card | 73.3; 63.1 | | 46; 11 |
| 3 a core, by turns: memif copies; zero-copy | 75.9; 67.6 | 16.8; 7.1 | 51; 27 |
| 3 a core, zero-copy before frames were streamed into mbufs | 74.4, with its PHY 7% slower | 7.9 | 49 |
| 4 a core, with later changes elsewhere: zero-copy; the card | 59.9; 62.0 | 5.7; 4.3 | 51; 49 |

Six more runs are left out of the table, and showed nothing: in each the rig was late in 9 to 85% of slots. The host took a tenth or more of the CPUs' time where that was looked at, and the first of them lacked huge pages. In those of both kinds, zero-copy had fewer slots on time: 73% against 91%, and 20% against 28%.
A thread of the switch holds a queue's lock while it copies, so its stall stops the others.

On Zen 5 the prototype measured these, at five a core and on three seeds by turns.

| | us | PRBs refused, % |
| --- | --- | --- |
| 0.7.1 | 54.6, 52.7, 49.6 | 45, 36, 23 |
| the prototype, memif copies | 49.0, 42.6, 45.1 | 23, 6, 7 |
| the prototype, the card | 45.7, 38.6, 36.1 | 18, 1.1, 0.9 |

**Floor.** A real driver takes about 0.4 us (est). What is left above that is cache misses: a poll that finds frames waits for the ring's position, then the descriptors, and then the frames' heads.

## What it costs the rig

At four a core the switch was busy for 14.5 us a carrier-slot, against 5.2 with the card. It took four threads in place of two, and 36 slots were rig-late against none. The 99th percentile of verdicts was 1,629 us against 1,421.
With wide streaming stores the switch took 12.7 us, while 19% more uplink was delivered, and 4 slots were rig-late.

| ns to stream 8.8 kB, on a loaded host | from memory | from the cache |
| --- | --- | --- |
| 16 bytes at a time, as before | 2,371 | 1,134 |
| the same, and fetching 1 kB ahead | 1,972 | 929 |
| `rep movsb` | 2,259 | 1,740 |
| **64 bytes at a time** | 1,443 | 783 |
| the same, and fetching 2 kB ahead | 1,436 | 845 |

**A starved switch looks like a slow link.** `peak-cells.yaml` with one carrier a site left it one thread for the downlink, which was 67% busy. The servers then cut the link's rate 15 times in a second and sent 4.8 Gbit/s. With the card they cut it once and sent 5.3.
A frame that waits in a server's ring has no time stamp, so that wait is not put down to the rig. Where the rig is short of cores, play the card too.

## What went wrong on the way

- DPDK maps its memory behind two tables, so it began 28 kB past a huge page's boundary and the kernel gave it none. `--base-virtaddr` did not help, since DPDK rounds it up. The size of the memory is now chosen so that the tables end on a boundary.
- A server's 85 MB of mbufs made its start about 140 ms longer. Making the huge pages before the small ones are faulted in takes 50 ms in place of 120. A restart under `ranpool run` still took about 500 ms on that host.
- DPDK before 22.11.7, 23.11.3 and 24.11 overflows an array in this mode, so the launcher refuses it. The second of those is from its release notes, and the first is inferred from the date. Only 22.11.11 was run.

## Two faults of the rig's card

A model found both by reading. Only `fronthaul.driver=card` had them, and no release did.

- **A checked frame could be written over.** A frame's lap lay in front of it, and was written first. If a sender stalled just then, an old descriptor for that place found the new lap and the old frame, which passed its check and changed afterwards. `Card.AFrameWhosePlaceAStalledSenderHasTakenIsNotLent` showed it.
  The lap now travels in the descriptor, so no byte that a sender may be writing is believed. Writing the lap last would have left the case of a payload that happens to look like it.
- **A dead server's pins stayed until it started again,** so several kills could have pinned all of a sender's memory. The launcher now clears them when it collects the process. A paused server keeps its pins, as it must. So does an outside program until its next start, since the launcher does not see it end.

## Not built

- **Encoding into the mbufs** (`Host::frame`). A datagram is sealed and then streamed out of the first cache, which takes 0.6 us. That is the most that it could save.
- A pool of mbufs for sending that stays in the cache. The card has read each line since, so it would have to be fetched again all the same.

## Wrong guesses

- The prototype's: that removing memif's 10 us would save 10. The next reader then waits for memory.
- That the switch's threads were limited by memory alone. The width of their stores was worth a factor of 1.6.
