# Running fewer edges

**Problem.** Decoder rows were 65% of the uplink chain on the default traffic, and half of that was graph 1's four core rows of 19 edges.
Two earlier rounds had tuned the inner loop ([layout](decoder-layout.md), [caches](cold-caches.md)).

Each variant was a shared library, and all were timed in turn in one process, on the same 9,000 or more blocks with their retransmissions, taking each
block's least time. Two copies of one variant agreed within 2% on a busy machine.

## The inner loop has no slack left

An assembly probe showed that on Zen 5 a scalar load among 512-bit loads and stores costs a whole cycle, and a compare to a mask 0.8. I expected both to pay.

| option | time |
| --- | --- |
| Table entries loaded four at a time | +3% |
| Zigzag codes by GFNI (`paths/zigzag_checks.h`): 11 operations an edge and one mask, not 12 and two | +5% |
| Prefetching replies | no change |
| With wrong results: aligned loads, no reply stores, no second-level cache, no repeats and no store table, all at once | -21% |

So even an impossible loop gains a fifth, and the work itself had to shrink.

## What is worth running

Edges run, against plain iterations, in a model of the decoder at Z 384 over MCS 7 to 26. The limit on work stayed at 8 iterations' worth.

| option | edges | |
| --- | --- | --- |
| Finish by flipping weak bits, on packed signs | 0.15 iterations saved, for about 0.3 spent | errors go from hundreds to none in one iteration, so few blocks are ever nearly right |
| Stop after any row | -5 to -10% with a free oracle | the tries would cost half of that |
| **Only the core rows, once few of their checks fail** | -10% | nothing at the highest rates, -15% at the lowest |
| ... and the extension rows twice at the start | -12% | worse than nothing with few rows |
| **... and priming instead** | about -15% | also -10% at the highest rates |
| Priming two or three times | 5 and 12 points worse | |
| Leaving the surest columns unanswered in some passes | worse, or many more failures | |
| A hill climb over the order of rows, or other offsets by row length | under 0.5% | |

*Priming* is one pass that answers only the two punctured columns. Until those know something, every row's weakest bit is one of them and it tells the
others nothing, yet a full row pays to say so. Priming reads the rest without storing anything, for about a third of the cost.

## Result

The decoder takes 9 to 11% less time on the mix: 12% for large blocks, and only 3 to 6% for small ones, whose priming rows wait for each other. The same work
also decodes more: 11% fewer small blocks and 16% fewer large ones fail (40,000 and 4,600 blocks, fresh seed), and all 16 points of `docs/codec.md` gain 0.01 to 0.13 dB.
On another machine, idle and with AVX2 only, `bench_phy`'s whole uplink chain went from 969 to 880 ns a PRB (medians of 8 alternate runs, 932 to 1,305 and 868 to 956).
Giving up sooner would have turned that into 1% more speed, but a retransmission also costs the link and the front end.

Two things went wrong on the way. Leaving the extension rows out at up to 25% failed checks cost combined high-rate blocks 0.06 dB, so the limit is 20%. And more
tries of the CRC give a wrong word more chances at 16 bits, so short codes now wait for fewer failed checks.

**The price.** A block that would have passed in one iteration now pays for priming too. With every SNR raised by 1.5 dB the decoder is still 8% faster, at 3 dB
it is level, and from 4.5 dB it is a fifth to a quarter slower, on blocks that take half the usual time. Sampling the soft bits first, to spare clean blocks the
priming, won back half of that and cost the default traffic 1.5 to 3%, so it was dropped. Link adaptation keeps blocks near the edge.
