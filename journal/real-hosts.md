# The final design on real hosts

## The question

Does the pool keep its promises when real hosts lose power? And was [T9](bugs/T9-late-on-separate-machines.md)'s lateness the pool's, or the test network's?

One machine cannot answer either. There a killed process leaves its unsynced writes in the kernel, all nodes read one clock, and a shared folder is a local one. T9 never showed there.

## The plan, written before the run

Eight virtual machines are the fewest that play every fault:

| hosts | cores each | why |
| --- | --- | --- |
| 1 | 8 | The sites, the switch emulator, etcd and a network file system. No fault hits it |
| 2 | 2 | Upper nodes, so that one can take over from the other |
| 4 | 1 | Servers, so that two can be cut off and leave a pair. T9's servers had one core too |
| 1 | 1 | The server that joins |

A probe runs on each host throughout. It sends plain UDP to every other host, and notes how late a sleeping thread wakes on each core.

| part | what it plays | what it can show |
| --- | --- | --- |
| bare | Only the probe, with bulk UDP | What the network and the hosts do with no pool |
| T9 | Kestrel's 240 sites with T9's surge and stretch of 300, on five servers. A command is started on every host in mid-run, which was T9's suspect | Whether the lateness comes again, and what the probe saw then |
| tight | Five sites, stretched only 20 times | The network's hold-ups then exceed the pool's slack. Late slots with no hold-up beside them are the pool's |
| power cut | The upper nodes' hosts lose power, and then every server's | Whether acknowledged blocks outlive real disks |
| faults | A surge with a server's power loss, an upper node's host destroyed, a second power loss before the takeover, a partition, and a growth | All five promises |

Both checkers judge each part. The whole was rehearsed in network namespaces on one machine.

## What it showed

A model played each part once, on 3f74607a, with the LDPC decoder over UDP. The hosts were AMD EPYC virtual machines on a network that is tunnelled through user space. Their clocks were stepped into line before each part.
Time was stretched, so this says nothing of speed. **Promises 1 to 4 held in every part, and no block was lost.** The second checker agreed on the last three parts, and was not run on the T9 part.

| part | stretch | air time | blocks acknowledged, all delivered | late slots | longest hold-up of the probe's UDP | longest stall of a real-time thread |
| --- | --- | --- | --- | --- | --- | --- |
| bare, 60 s | | | | | 186 ms | 95 ms |
| T9, seed 32101 | 300 | 0.4 s | 521,333 | 0 of 326,111 | 122 ms | 36 ms |
| tight, seed 32102 | 20 | 4 s | 112,946 | 22 of 84,583 | 107 ms | 19 ms |
| power cut, seed 32103 | 300 | 0.25 s | 20,090 | 576 of 4,810, all while no server ran | 92 ms | 36 ms |
| faults, seed 32104 | 300 | 0.55 s | 51,579 | 24 of 10,551, all as the partition began | 85 ms | 22 ms |

**Power loss.** It killed a host's programs and dropped its disk's unsynced writes, and the script removed the node's state from memory. The kernel did not boot again.
In the power cut, both upper nodes were down from 0.039 s and all four servers from 0.099 s, until 0.127 s. That breaks promise 5, as it must. The sites kept their samples, so the run does not tell whether a block came back from a spool or from its site.

**Faults.** The network was `busy-hour.yaml` with two upper nodes and a link of 100 Gbit/s.

| air time | event | cost |
| --- | --- | --- |
| 0.04 to 0.14 s | Four of the 12 sites fill their uplink slots, which is 1.5 times the usual demand | no late slot |
| 0.083 s | A server loses power for 32 ms | no late slot; its work moved in 180 us |
| 0.183 s | An upper node's host is destroyed | The other took its six sites. No block waited over 32 ms from its ACK with no earlier one missing, and 785 downlink slots were blank |
| 0.196 s | A second server loses power for 36 ms | no late slot; 211 us; one of 12 soft buffers lost |
| 0.283 to 0.323 s | Two of four servers are cut off | 24 late slots in the first 5 ms, which promise 5 does not cover |
| 0.383 s | `pool apply` and `pool add` bring a fifth server | no late slot |

The second copies of 6 blocks fell in unrecorded last moments. The upper nodes shared their ledgers on MooseFS 3.0 with its caches off, which is the first takeover on a network file system. The destroyed host kept its history there too.

**T9.** It did not come again, not even when a command was started on every host, three times. What was measured points to the test network:

- With no pool, it held UDP up for 186 ms. At a stretch of 300 that is 620 us of air time, and 350 us of bunching [overflows the switch](operating.md#kestrels-late-slots-on-44-machines) on a full link.
- In the tight part, the deadline was 40 ms of wall time. The 22 late slots came in four bursts, and the probe saw a hold-up of 20 to 48 ms beside each. Only 14 of that part's 800 tenths of a second had one over 20 ms.
- The pool does not prolong a hold-up: no burst lasted over six slots.

That is no proof for T9's own runs, which had no probe, 40 servers and older code. So T9 stays open.

## What went wrong

- In the T9 part, the 12 processes of sites came up one after another, about 5 s apart, and the last at 0.136 s of air time. They shared one state folder; the cause was not traced. So 13.7% of the downlink was blank, all before 0.15 s, and the surge filled 89% of the link, where T9's filled 95%. The whole network ran from 0.15 s on, and T9's lateness had come at 0.367 s.
- The rehearsal showed that the second checker called an upper node's takeover a breach of order, since it read one node's calls after the other's. It now merges them by time.
- On the loaded machine of the rehearsal, the switch emulator fell behind in the surge, and 5 to 7% of slots were late. With a higher priority none was, so it had that on the real hosts too.
- The machines were held for 44 minutes, or 12 core-hours. They stood idle for over half of that.
