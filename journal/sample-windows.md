# Spreading a TDD slot's samples

## The problem

A site sent a slot's samples in the next 500 us, so under `DDDSU` the link idled for four slots in five. Kestrel's quiet hour was 70% refused with the link 18% used.

## The bound

The first symbol ends 464 us before its slot does, and a sample that leaves over 1,810 us after it is of no use. That is 2,274 us, or 28 MB at 100 Gbit/s, with no time to decode.
A crash needs 200 us of silence and two decodings of the last block, for which 450 us are kept. That leaves about 1,620 us by symbol, and 1,155 us for whole slots.
The pool reaches 1,440 us and 1,155 us. A busy carrier of four antennas has about 79 kB in its mean uplink slot, so 160 need 1,010 us before any burst.

## The design

The rules are [below](#the-exact-rules-in-070). A slot that fits the switch's queue is now [sent sooner](early-samples.md). Otherwise sites still pace evenly, and the whole pool has one window, so the sum of their rates is known and the switch needs almost no queue.

- Choosing the window after a slot's own plans would be exact, but the cores have granted by then.
- Giving each site a short turn in the window would make blocks arrive evenly. By estimate, random turns need about half of a 1 MB queue, and a shard has too few sites to deal exact ones. It was not built.
- A packet for each symbol has the same O-RAN messages, but 56 runs for a block of four antennas, and 14 datagrams even from a site that would fill one. So there is one early pass, of six symbols, with 8 runs and at most one more datagram. Only that form was built and measured.

## What each change gains

Simulated with the modelled PHY, at 100 Gbit/s with a queue of 1 MB. Figures are shares of PRBs refused, from one run each. No slot was late.

| network | plain window | stretched | and by symbol |
| --- | --- | --- | --- |
| 96 busy carriers | 35% | 0 | 0 |
| 128 busy carriers on 40 cores | | 1.1% | |
| 160 busy carriers on 40 cores, by seed | | 7.0%, 10.8% | 0.06%, 0.84%, 0.09% |
| Kestrel under `DDDSU`, by seed | 70% | 2.3%, 20.7% | 0, 0 |

With the real PHY and eight carriers, sending by symbol changed neither the link's bytes nor the pool's busy time in two digits.

| change | without | with |
| --- | --- | --- |
| The stretch comes off the cores' time, and is at most half of it | 7 of 400 TDD surges late | none, as in 0.6.0 (before the cores' rewrite) |
| Pacing counts headers | a queue of 447 kB on a full link | 151 kB |
| Headroom of a half | 1.9% refused with an eighth | none |
| Blocks that neither server takes count against the stretch | a slow pool delivers 186 Mbit/s | 223, as with no stretch |
| The largest block goes first only in a stretched window | 20 late slots in 45 crashes without TDD | 3 |

## Live

Eight busy carriers overload 10 Gbit/s, on 16 cores of an AMD EPYC of family 25. Each entry is the range of three seeds of 1 s, played by turns with the plain window. The last two rows also have the cores' rewrite and credits.
Every late slot coincided with a late thread of the rig.

| window | DPDK: Mbit/s | on time, % | UDP packets: Mbit/s | on time, % |
| --- | --- | --- | --- | --- |
| plain | 101 to 118 | 99.7 to 99.8 | 97 to 109 | 99.5 to 99.7 |
| stretched, heeding no close call | 117 to 127 | 98.6 to 99.6 | 100 to 123 | 97.3 to 98.4 |
| the same by symbol | 124 to 144 | 98.6 to 99.8 | 107 to 120 | 95.3 to 98.3 |
| plain, played again | 100 to 113 | 99.5 to 99.7 | 74 to 105 | 98.4 to 99.2 |
| stretched | 108 to 144 | 99.5 to 99.6 | 76 to 100 | 98.8 to 99.6 |
| by symbol | 118 to 137 | 99.3 to 99.7 | 88 to 117 | 98.7 to 99.4 |

So on that host close calls keep the window short. The gain is 3 to 27% on DPDK, and on UDP there is one only by symbol. The simulated factor of over two has not been shown live.

## What failed

- The guess that blocks arrive evenly through the window, so that the cores lose little. A site with one block delivers it at the very end. Taking only 0.6 of the stretch off the cores' time cut refusals from 21% to 4% with the old ledger, but nothing bounds it.
- A first live play, on a host that stalled, was mostly worse than no stretch. The window stayed long while the cores refused.
- Pacing afresh at the slot's end bunched datagrams of 48 kB, and overflowed the switch. Stale windows, headers and late grants were blamed first. All three were mended, and none was the cause.

## What is left

With the cores' rewrite, 6 of 1,300 drawn surges under `DDDSU` broke promise 5, and 0.6.0 keeps it on those six seeds. Of 700 fresh ones from seed 62100000, 7 broke it, two of them with no crash. 0.6.0 was not played on those.
The crash and the stretch were blamed first. A model then traced the six in the simulator: only two were stretched in the slots that it looked at, and five miss in a slot that no crash falls in.

| seed | late slot | its window | what the trace shows |
| --- | --- | --- | --- |
| 51760020 | 29, 34 and 74; the crash is in 29's last 350 us | plain | In slot 74 a host has 2,788 us booked against a limit of 1,883, and 1,504 of that are packets |
| 51760309 | 49, before the crash; also 54 and 59 | plain | All five servers miss. Hosts have up to 3,411 us against 2,894, and 350 to 650 us of downlink beside it where the forecast is 0 |
| 51760278 | 69, 15 ms after the server is back | plain | One core has three blocks of about 245 us, of which at least two had starved and so pass the margin |
| 51780056 | 14, before the crash | ends at 1,143 us | A host has 7,288 us against 5,271, and 5,047 of that are packets |
| 51780043 | 49, 4 ms after the crash | ends at 1,000 us | The cores are a third booked. Four blocks of one server miss, for a cause that was not found |
| 51780165 | 19, as the server crashes | plain | Blocks take up to 731 us on four cores, and two miss |

The booked figures are from a host's last look at the slot, and include estimates of its partners' packets that may fall later. The likely cause in the first, second and fourth rows is that a host fills its window before its partners' packets are booked, which it cannot refuse. That was [mended later](idle-cores-and-late-surges.md). All of these figures are from before 92bd742a, which books less of the cores.

The bystander that was 7% blank beside a surge of the downlink lost nothing to the cores. Of all bystanders' 88,953 requests, the servers refused 14, all for the link. For ten slots in a row no request of that site reached their admission, which points to the endpoint's bound on what is handed in.

The link's half of admission grew, and nothing in the dealers or the governor was deleted.

## The exact rules in 0.7.0

A site spreads a slot's samples evenly over a window, its largest block first, and a server decodes each block as soon as it is whole. The link, each port and each site's own link are granted for the length of that window, so the switch's queue stays short.
The plain window is the 500 us after the slot. Under TDD or at 15 kHz the link would then idle, so the pool stretches the window into the time of later ticks.

- The longest window leaves `pool.silence_us` and 450 us after the last sample, to decode a block twice if its server crashes, and at least half of the usual time. That makes it 1,155 us by default.
- With `radio.hands_over: symbols`, a window that follows idle time may also start 285 us before its slot ends, with the first six symbols. That time is taken first, since it costs the cores nothing. Such a slot's spurs are left for the servers to weigh down.
- Uplink slots in a row, and FDD carriers beside TDD ones, share the link's time by the most samples that each tick can have, with at least 250 us each. One window starts when the one before it has ended.
- The pool stretches only until the link, every port and every site's link have half as much time again as they lately needed. What that adds comes out of the time for decoding, so the window shrinks while the cores refuse more than the links do. The dealers pass that round in each slot, and a peak is forgotten within 128 ms.
  A result that comes in the last 15% of the usual time for decoding shortens the longest window by an eighth of its range, which it regains in 64 ms.
  A slot's window is fixed when its first plan comes, so the first slot of a sudden surge still has the short one.
