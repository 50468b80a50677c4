# A real gNB and a real phone on the pool

Until 0.7.0 the pool had served only MACs that were written for it. This entry has the design of the [OCUDU connector](../docs/ocudu.md), and the runs that a model played with it by hand.

The link survives the kills in stretched time. It did not hold at true time here, and the gNB's host saved no CPU time.

## The set-up

srsUE (srsRAN_4G 9d2aac7) attached over ZMQ to an unpatched OCUDU gNB (28e9092) and Open5GS 2.8.0. The cell had 52 PRBs at 15 kHz, one antenna and the 64QAM tables. Three servers of one core each used UDP on loopback, with the `pool.yaml` of the connector's page.
The kernel had no SCTP, so a preloaded library carried NGAP over TCP. OCUDU's control plane was compiled without optimisation.

All ran on one virtual Intel Emerald Rapids of 32 cores, which other work kept at 30 to 150 runnable threads. So every thread could stall for milliseconds, and the figures below say more about that than about the pool.

A run moves 20 MB each way at once over TCP, and compares SHA-256 sums. Each server gets SIGKILL twice, at even steps of the transfer, and is started again after 0.1 s of air time. *Unserved* means refused, missed or late, over the gNB's whole life. No PDU was ever invalid.

## One phone through six kills

At a `time_scale` of 20, the sums were equal in every run, and the phone attached once and stayed. The aim was under 0.5% unserved. The last row of each kind has the final code.

| run | PUSCHs unserved | PDSCHs unserved |
| --- | --- | --- |
| clean | 2 of 5,299 | 4 of 6,257 |
| clean | 4 of 5,336 | 5 of 6,285 |
| noise | 19 of 10,801 | 4 of 10,947 |
| noise | 1 of 10,563 | 6 of 9,221 |
| noise | 2 of 11,045 | 4 of 12,842 |

The noise holds every PUSCH of three PRBs or more at 18 dB once the phone has attached, with the MCS fixed at 28. The downlink stays clean. In the last run 5,518 first tries failed their CRC, and 5,507 retransmissions passed. Only 15 first tries passed, as many as in a run of 1 MB, which fits the attach.

Five of the 19 were OCUDU's doing. Its scheduler left two retransmissions of 52 PRBs waiting for over 100 ms, by when its PHY had dropped their HARQ buffers.

RLC and TCP would hide a wrong block, so two runs also captured the MAC PDUs at both ends: one with noise, and one at a `time_scale` of 3. Each of the 10,666 uplink and 15,421 downlink blocks that arrived was one that the other end had sent, and none arrived more often than it was sent.

With all three servers dead for 50 ms, and again for 1 s, a shorter transfer still ended with equal sums. After the second, OCUDU had declared the link failed, and the transfer ended before it released the phone.

## Two gNBs, and a full cell

Two gNBs with a phone each shared the pool through six kills, at a `time_scale` of 20. All four sums were equal. Unserved were 1 of 5,279 and 8 of 5,372 PUSCHs, and 0 of 6,176 and 1 of 6,509 PDSCHs.

Two gNBs in OCUDU's test mode also shared a pool, of three servers with two cores. Each had 100 MHz, 4T4R, the pattern DDDDDDDSUU, and PDSCHs of four layers and up to 120,862 bytes. The dummy radio ran on its own clock, for 4 s at a `time_scale` of 30.

| runnable threads | PUSCHs unserved | PDSCHs unserved |
| --- | --- | --- |
| 78 | 0 of 3,230 | 0 of 12,582 |
| 140 | 0 of 3,240 | 5 of 12,618, all missed |
| 118, with the final code | 0 of 3,229 | 3 of 12,575, all missed |

So every PDU was accepted and answered. But the dummy radio receives silence, so every PUSCH failed its CRC, and nobody reads its downlink.
A throw-away build therefore ran OCUDU's own processors beside the connector. All 774 grids were the same to within 0.012, of which 769 had four layers and 75 went round CSI-RS. With srsUE at 18 dB, all 1,280 UCI reports were the same.

## The least time scale

| `time_scale` | runs | PUSCHs unserved | PDSCHs unserved | the transfer |
| --- | --- | --- | --- | --- |
| 10 | 5 | 0.06%, 0.13%, 0.20%, 0.28% and **0.65%** | 0.08% to 0.41% | whole |
| 6 | 3 | 0.33%, **0.52%** and **0.97%** | 0.13% to 0.41% | whole |
| 6, with noise | 1 | **0.61%** | 0.32% | whole |
| 5 | 1 | **0.70%** | 0.35% | whole |
| 4 | 1 | **0.95%** | 0.31% | whole |
| 3 | 1 | **0.87%** | **1.4%** | whole |
| 2 | 2 | **3.4%** and **3.5%** | **2.9%** and **4.3%** | whole |
| 1 | 1 | **22%** | **30%** | the link failed at 11% |

So on this host the aim holds at 20, mostly at 10, and once at 6. The data gets through down to 2. The table leaves out five runs from before [H230](bugs/H230-late-pdsch-blanks-the-ssb.md) was mended, in which the link failed or never came up: two at 1, and one each at 2, 3 and 5. The last two were traced to that bug. Polling, tried at 1 and 2, did not save them.

True time is not shown. srsUE's ZMQ radio sleeps 1 ms for each subframe on top of its work, so even the plain gNB took about 1.3 times as long as its air time. The run at 1 had that sleep taken out, and the radio still fell behind 177 times. A quiet host was not tried.

## The gNB's CPU time

These are CPU seconds by thread, as the range of three runs by turns. The plain gNB was slowed to the same pace. OCUDU's radio thread polls, at the same cost either way, and is left out.

| | threads | plain | with the pool |
| --- | --- | --- | --- |
| srsUE, 10 MB each way, at 6 | the PHY, with its FFTs | 3.7 | 1.1 |
| | the upper layers | 2.8 to 2.9 | 3.0 to 3.1 |
| | the others, with the client's | 0.7 to 0.9 | 3.8 to 4.2 |
| | all | 7.2 to 7.4 | 8.0 to 8.3 |
| test mode, 2 s of air, at 10 | the PHY and the upper layers | 5.5 to 6.1 | 4.4 to 4.5 |
| | the others, with the client's | 0.6 to 0.8 | 3.4 to 3.7 |
| | all | 6.1 to 6.9 | 7.8 to 8.2 |

The pool takes 70% off OCUDU's PHY, but the client costs more than that. It used about 3 s in some 20 s of wall time at either load, so the cost is probably its threads' waking, and not its bytes. [A later profile](du-client-cost.md) bore that out. Test mode flatters the plain gNB, which has only silence to decode.

## The design

**Where to attach.** OCUDU's PUSCH and PDSCH processor factories leave it all control channels, and need no patch. Its split 6 would have the pool supply those channels, and an accelerator interface sees no grants, so nothing could be refused early.
A prototype wrapped four functions, two of them private. The connector wraps three public factories. One is that of the whole upper PHY, whose wrapper sees each cell's slots and grants, and knows which cell they belong to.

**UCI.** The prototype ran OCUDU's processor without its decoder, which still equalises every symbol. The connector puts OCUDU's estimator, equaliser and demultiplexer together itself, and stops after the last symbol with UCI. A PUSCH with no UCI is only converted to 16 bits.
Equalising only the UCI's own elements would need a second copy of the rules that place them. CSI part 2 is refused, since its size is not known when the pool is told the grant.

**Time.** ZMQ has no clock, so the connector sleeps in the slot indication. Under ZMQ all of OCUDU's PHY queues for that one thread, so the connector runs the two shared channels inline there. A radio that falls behind goes on a frame later, which keeps the slot numbers that DM-RS depends on.

**What went wrong.** Both bugs came from the same oversight: OCUDU holds a whole slot back for one PDSCH. See H230 and [T231](bugs/T231-missed-pdsch-loses-its-slot.md). The counts of unserved PDUs did not show either, and OCUDU's warnings did.

**Not done.** OCUDU's scheduler does not hear the pool's budget. No O-RU, second cell in one gNB, or transform precoding has been run.
