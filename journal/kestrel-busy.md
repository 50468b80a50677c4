# Kestrel's busy hour

**Problem.** The target was 240 sites and 960 TDD carriers with four antennas, on at most 120 simulated cores through a crash. The aim for the fronthaul was 160 such carriers for each 100 Gbit/s. **Each is met, but not both at once.**

## Cores

A model simulated `kestrel-busy.yaml` for 0.2 s with the modelled PHY. Sizes were sought on seed 1 and judged on seeds 3201 to 3203, on commits from 11136f96 to ee1a6a66. No slot was late in any run. All of this is from before admission counted the decoding that is done during a stretched window, which should lower the sizes.

| servers x cores | Gbit/s | seeds carried | PRBs refused, % | delivery p99, ms |
| --- | --- | --- | --- | --- |
| 36 x 2, 26 x 3, 10 x 8 | 1,600 | 0 of 1 each | 21 to 35 | 32 to 45 |
| 20 x 4 | 1,600 | 1 of 3 | 16 to 22 | 25 to 32 |
| **21 x 4 = 84** | 1,600 | 3 of 3 | 9 to 16 | 22 to 28 |
| 22 x 4 | 1,600 | 3 of 3 | 4 to 8 | 19 to 24 |
| 30 x 4, as shipped | 1,200 | 1 of 1 | 3.5 | 22 |
| **30 x 4 = 120** | 1,000 | 3 of 3 | 10 to 20 | 21 to 29.8 |
| 15 x 8 | 600 | 0 of 1 | 40 | 46 |
| the same with `radio.hands_over: symbols` | 600 | 0 of 1 | 28 | 31 |
| 60 x 4 | 600 | 1 of 1 | 1.9 | 19 |
| 33 x 8, `slowdown: 3` | 1,600 | 0 of 2 | 25 to 27 | 31 to 35 |
| **36 x 8 = 288**, `slowdown: 3` | 1,600 | 3 of 3 | 9 to 16 | 21 to 27 |

The least sizes are barely carried, and none is `held`. Some of their runs left up to 4.5% of the load waiting, so a longer run may not be carried.
The simulator's own costs are those of a fast, quiet host. It refuses as a Zen 3 does live at `simulation.slowdown: 3`, so 288 cores is the figure for such a host.

**What binds** is the time for decoding. The mean work is only 44 cores, but all of the uplink comes in one slot of five. Larger servers did not help: 8 x 15 refused 18% where 15 x 8 refused 0.05%, in runs of 0.12 s.

## Fronthaul

The uplink's mean is 225 to 240 Gbit/s, which is 1,125 to 1,200 in its own slots. The downlink's is 116. A slower link needs [a longer window](sample-windows.md), which comes out of the time for decoding.

| on 100 Gbit/s, seed 1 | cores | carried |
| --- | --- | --- |
| 160 carriers | 20 | no: 42% refused |
| 160 | 32 | yes: 12% |
| 160 | 40 | yes: 0.9% |
| 176 | 40 | yes: 15% |
| 192, by symbol | 48 | yes: 2.6% |

So 100 Gbit/s carry 160 carriers at five a core. At eight a core, the whole network needs 100 Gbit/s for each 96.
With `radio.combining: radio`, 64 cores and 300 Gbit/s carried the uplink, but left 0.53% of the downlink blank, which is just over the limit.

Most refused attempts were waiting for credit, while most cores were idle. That is the room that is left.

## Ten times the network

2,400 sites on 300 x 4 cores, 120 upper nodes and 12,000 Gbit/s were carried for 0.1 s through the crash, on seed 3204. None of 388,405 slots was late, 1.3% of PRBs were refused, and the takeover took 179 us.
The simulation took 858 CPU-seconds on four threads, and 21 GB. Kestrel itself takes about 55 on one thread and 2 GB, for twice the air time.

## As real processes

`ranpool run` played the whole scenario over UDP with the LDPC decoder: 30 servers, 12 upper nodes, the switch, and one process for the 240 sites. The host was an Emerald Rapids of 32 threads, with a load average of over 100 from other work.
Promises 1 to 4 held in each run.

| stretch | air time | Gbit/s | blocks delivered | late slots | takeover | downlink blank |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 0.1 s | 1,100 | 173,868 | 0 of 38,730 | 205 us | 2.0% |
| 500 | 0.2 s | 1,000 | 347,434 | **303** of 76,830 | 205 us | 1.2% |
| 1,000, with the longer warm-up | 0.1 s | 1,200 | 174,449 | 0 of 38,843 | 188 us | 0 |

The second broke promise 5 in two slots, in each of which the sites' one thread ran 0.9 ms late. The checker blamed the rig for only 111 of the 303.
In the first two runs, most blank slots were in the first three slots. A stretched run warmed up for 10 ms, which is about what a site takes to start. It now has 15.

## What grows faster than the network

An idle start of 240, 480, 960 and 2,400 sites sends 103,000, 272,000, 801,000 and 4,154,000 datagrams. Simulating it took 3.8, 9.0, 23 and 126 CPU-seconds on that loaded host. **This is not mended.** These kinds grow with the square:

| datagrams | 240 sites | 480 sites | why |
| --- | --- | --- | --- |
| `Hello`, server to upper node | 11,402 | 43,498 | Each shard greets each upper node, with a gap that doubles |
| `Tenure` alone | 7,370 | 32,450 | Each upper node tells every server of each site, and starts again whenever it gains one |
| `Holding` | 2,400 | 10,880 | A site's census must hear every server, which the ledger's safety rests on |
| `Present`, and as many `Pulse` | 2,031 | 8,100 | Each upper node asks each server who is alive, for as long as it runs |

The first two could be cut severalfold: one shard could greet, and a site at its home needs no announcement. The last two would still grow with the square.
