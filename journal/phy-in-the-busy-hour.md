# The PHY on the busy hour's own blocks

**Problem.** In a live pool on Zen 3 the PHY took 44 us for each carrier-slot of `busy-hour.yaml`, and [the work on peak cells](phy-speed.md) had barely moved that. The aim was half, with AVX2 first.

**Result. The aim was missed.** The PHY costs 0.78 of 11136f96's with AVX2, and 0.89 with AVX-512. The decoder is now 46% of it, and no trial gained more than a tenth there.

## Method

- **The blocks alone.** Every call to the PHY was recorded from 4,800 simulated carrier-slots. Each build is a shared library, and they replay the calls by turns in one process, with every answer compared. Equal builds agree within 1%, or 3% when eight take turns.
- **In a server.** `bench/duel/duel.py` replayed the busy hour at two carriers a core, to builds that differ only in the PHY. Its jobs also gather samples, hash blocks and fill datagrams, and their memory is cold.

Emerald Rapids was a loaded virtual machine with hidden hyperthreads, so only its ratios hold. Zen 3 was a quiet one. Nothing here was timed in a live pool.

A carrier-slot has these blocks. One uplink attempt in twelve fails.

| | blocks | PRBs | code blocks | bytes |
| --- | --- | --- | --- | --- |
| uplink, 1 to 4 PRBs | 0.84 | 2.1 | 0.84 | 169 |
| uplink, wider | 0.15 | 9.2 | 0.75 | 707 |
| downlink, 1 to 4 PRBs | 3.0 | 7.7 | 3.0 | 608 |
| downlink, wider | 0.95 | 59 | 4.7 | 4,441 |

## All together

As a share of 11136f96. The first three rows are of three runs, and the duel had a fresh seed in each. The others are of one run, from before the last change below.

| | Emerald Rapids, AVX2 | Emerald Rapids, AVX-512 |
| --- | --- | --- |
| the busy hour's blocks alone | 0.78 | 0.89 to 0.90 |
| a server's jobs | 0.86 to 0.88 | 0.93 to 0.94 |
| the whole server | 0.92 to 0.93 | 0.97 |
| the blocks of `field.yaml` | 0.76 | 0.85 |
| ... at 400 Hz of Doppler | 0.78 | 0.85 |
| of `peak-cells.yaml` | 0.73 | 0.91 |
| of `capacity.yaml` | 0.86 | 0.98 |

In the duel both builds refused or were late with 4 to 8% of their answers, and the new one mostly with fewer.
On Zen 3 the busy hour's blocks took 17.6 to 17.9 us against 21.9 to 22.2, which is 0.80 to 0.81. That was a trial build, without the final taps and with slower long rows. The finished one was not timed there.

## The roofline

Floors count AVX2's arithmetic for these algorithms, at four operations a cycle and 3 GHz. They are estimates, good to about a quarter. The shares are `perf`'s, with AVX2 on Emerald Rapids.

| stage | operations a carrier-slot | floor, us | share of 11136f96's time: before | now |
| --- | --- | --- | --- | --- |
| the decoder's rows | 44,000 | 3.7 | 0.28 | 0.26 |
| its routes, loading, priming and deciding | 9,000 | 0.8 | 0.11 | 0.10 |
| estimating | 11,000 | 0.9 | 0.20 | 0.13 |
| expanding | 4,700 | 0.4 | 0.08 | 0.05 |
| equalising | 7,700 | 0.6 | 0.08 | 0.06 |
| demapping | 5,000 | 0.4 | 0.03 | 0.02 |
| encoding and rate matching | 8,500 | 0.7 | 0.13 | 0.10 |
| CRCs and Gold sequences | 3,500 | 0.3 | 0.08 | 0.04 |
| the rest | | | 0.02 | 0.02 |
| **all** | | **7.8** | **1** | **0.78** |

On an idle Zen 3 core the old PHY took 22 us for these blocks, which is half of what the live pool measured. The other half is not arithmetic.
Emptying the second-level cache before every ten uplink blocks added only 15 to 20% on Emerald Rapids. So busy sibling threads are the likely cause, though that was not shown.

Failures and retransmissions are 16% of the time. Repeating the front end of earlier receptions is about 3% (est), so keeping estimates between attempts was not built.

## Each change by itself

As a share of that direction's time just before it, on Emerald Rapids.

| change | AVX2 | AVX-512 |
| --- | --- | --- |
| Downlink: carry-less products of 256 bits, two and not three for the Gold sequence, and edges that carry their address. They were not timed apart | 0.69 | 0.95 |
| ... of which the wider products, which older processors lack | 0.93 | |
| Downlink: less work for each plane in rate matching | 0.97 | 0.97 |
| Uplink: a lone code block searches for a false antenna only after it fails | 0.94 | 0.96 |
| The pilots' signs are made once for all antennas, and multiplied as integers. Three lags share one pass, and the angle is a polynomial | 0.97 | 0.99 |
| The projection takes two pilots at a time, so four modes fill a vector | 0.98 | 0.99 |
| The residue and the taps' scale are compiled for one layer | 0.99 | 0.98 |
| Expanding is compiled for each width, with one load a vector | 0.98, by `perf`; the replay could not show it | |
| The equaliser takes a tile at a time, and the demapper descrambles without a blend | 0.97 | 0.99 |
| Final taps for one layer on a still channel, in place of that tile step | 0.99 | 0.99 |
| Short rows hear and then answer, in half the code, and deciding is unrolled | 0.95 | 1.00 |
| A timing ramp is built in registers | 0.98 to 0.99 | |

**The price of the late search.** While an antenna is false, each small block is estimated and decoded twice, and so has twice the chances at a wrong CRC. Both were [measured and bounded later](one-estimator.md#a-lone-code-blocks-second-try).

## Accuracy

Both builds ran `bench_phy_tables` on the same seeds. Decibels lost:

| table | mean | worst, AVX-512 | worst, AVX2 |
| --- | --- | --- | --- |
| the 116 points of `fading`, on 8,000 blocks | 0.00 | 0.07 | 0.06 |
| the 224 of `interference`, on 8,000 and 3,000 | -0.01 | 0.05 | 0.10 |
| the 90 of `shapes`, on 1,000, which print tenths | 0.00 | | 0.1 |

Chance moves as many points the other way. A crackling antenna gains up to 0.6 dB, because a block now tries it before leaving it out.

## What lost

| trial | result |
| --- | --- |
| Long checks find their weakest bit's sign, which spares each reply two steps for one: 11 operations an edge, not 12 | nothing on Emerald Rapids, and 1% worse on Zen 3 |
| Rows of 19 edges without interleaving too | the same beside a busy sibling, and 2% worse on an idle Zen 3 |
| A second table with the final taps turned by j | what it saves in the equaliser, it costs to write and fetch |
| Less confidence in the soft bits of four antennas, for fewer iterations | under 1%, with the same failures |
| Priming unrolled, with fewer prefetches of routes and samples | 1.005, and 0.986 with AVX-512 |
| Prefetching the final taps' rows before they are written | 0.998 of a server's jobs |

**Not built: the flat shortcut for four antennas.** The busy hour's channel is flat, so it would save about a tenth more (est). No real wide block is flat, so only the scenario would gain.

**The peak downlink** to four ports takes 0.87 to 0.98 of its old time with AVX-512, and 0.75 to 0.87 with AVX2, over five rounds. That does not lift [four times OCUDU](phy-speed.md#against-ocudu) to five.
OCUDU took 495 to 731 us in those rounds, so even the old build read 3.7 to 6.2 times, and the ratio says more of the host than of the change. Precoding in 16 bits, with saturation, would take 60 operations for 84. It was not built.

## Wrong guesses

- That fixed costs and small blocks were most of it. Blocks of over 4 PRBs were two thirds of the time.
- That the decoder's rows were bound by their arithmetic, with AVX2 at least.
- That tidying a row's code was free. One more lambda kept its 19 vectors in memory, for 4% of the uplink, and for a while that was blamed on the final taps.
