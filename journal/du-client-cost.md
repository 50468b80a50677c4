# What a DU's client costs

A gNB used [more CPU time with the pool than without](real-stack.md), and nobody had profiled the client's threads.
Three changes took a third off the client in the example DU, and about a seventh in the gNB. **The gNB's host still saves nothing that could be measured** on a cell of 10 MHz.

## The profile

In the gNB at a `time_scale` of 6, the client took 4.0 s in 29 s. The site's thread had 39% of that, the upper node's 25%, the answering thread 16%, the ledger's writer 8%, and the histories and other chores 12%. Much of the answering thread's part is OCUDU's own modulator, which runs there.

No copy or computation stood out. The cost is waking: on these virtual machines even a wake-up that finds nothing costs about 20 us, and the client had 13 in each 0.5 ms.

## Each change

`examples/du` ran at true time on a quiet 32-vCPU AMD EPYC, for 3 s in each of three rounds by turns. The figures are for 0.5 ms, and leave out the example's MAC and radio threads. Its listener, which was writing a log, is included. Each row adds to the one before.

| | CPU, us | wake-ups | PUSCH answered after its slot's start, median and p99, us | PDUs unserved |
| --- | --- | --- | --- | --- |
| before | 602 to 620 | 12.9 to 13.5 | 3,746 to 3,826; 5,242 to 5,460 | 0.02 to 0.12% |
| naps only in dense traffic | 522 to 543 | 9.9 to 10.2 | 3,776 to 3,797; 5,277 to 5,285 | 0.17 to 0.21% |
| the answering thread wakes only for an answer | 500 to 521 | 8.7 to 9.0 | 3,735 to 3,788; 5,245 to 5,298 | 0.04 to 0.08% |
| the ledger is synced every 4 ms | 407 to 423 | 7.4 to 7.5 | 3,722 to 3,819; 5,320 to 5,517 | 0.13 to 0.18% |

The answers came no later. The unserved share follows no trend, but the last row's is above the first's in every round, and these runs are too short to say whether that is chance.

- A sleeping node napped for 30 us after every turn, to gather packets. One site has too few to gather, so each turn cost two wake-ups. It now naps only after two short waits in a row.
- Every PDU, plan and submission woke the answering thread, and did so under the lock that it then waited for.
- The ledger was synced in every slot that had a block, with three checks of its claim each time. No answer waits for it. The price is that servers hold each block, and the site its samples, up to 4 ms longer.

## In the gNB

srsUE moved 10 MB each way at a `time_scale` of 6, on an Intel Emerald Rapids with 25 to 30 runnable threads. The three gNBs ran side by side, three times. These are CPU seconds, without OCUDU's polling radio thread.

| | plain | the client of commit dd6b417b | today's |
| --- | --- | --- | --- |
| the PHY | 4.2 to 5.1 | 1.2 to 1.3 | 1.2 to 1.3 |
| the client, and OCUDU's logger | 1.0 to 1.2 | 4.9 to 5.1 | 4.4 to 4.5 |
| all | 9.6 to 11.5 | 10.3 to 10.7 | 9.7 to 10.1 |
| wall time of the transfer | 22 to 26 | 20 to 21 | 21 |

The plain gNB's higher figures are from its slower transfers, since OCUDU's idle threads cost by the second.

## The least time scale

It is no better than [before](real-stack.md#the-least-time-scale). Each of these is one run of 20 MB each way with six kills, on the same loaded host. A quiet one was not tried.

| `time_scale` | runnable threads | PUSCHs unserved | PDSCHs unserved | the transfer |
| --- | --- | --- | --- | --- |
| 10 | 116 | 0.51% | 0.09% | whole |
| 6 | 87 | 1.2% | 0.66% | whole |
| 4 | 66 | 1.5% | 1.2% | whole |
| 2 | 35 | 7.4% | 8.0% | whole |
| 1 | 36 | 33% | 38% | the link failed at 41% |

These are worse than most earlier runs, but the old client was not played beside them. Side by side at 6 and with no kills, the two left the same share of PUSCHs unserved: 0.15 to 0.53% before, and 0.19 to 0.38% now.
Two more runs at 6 were made while the host compiled. One moved 10 MB with 2.1% and 3.3% unserved. In the other the radio fell behind 80 times, and the phone never attached.

## What is left

The site and the upper node each wake about 2.5 times in 0.5 ms in the example. In the gNB, with time stretched, they had 7.7 and 4.6 turns on a CPU. None of these was built:

- The site looks for samples every 35 us while they are late. The DU's thread could wake it instead.
- The upper node has two timers in each slot. One would do for a single site, but that moves the timing of every simulation.
- The two nodes could share a thread, since both wake as a slot begins.
