# Where the decoder's time goes

**Problem.** Decoding is the largest part of an uplink slot's CPU time. The unit below is cycles an *edge-vector*: one edge of
the base graph, for 64 bits, in one iteration. It takes about 11 vector operations, 2 loads and 2 stores, and an assembly loop of
just those ran in 2.9 cycles on Zen 5. The first decoder (commit 6365f8a) took 8.

The machine was shared, and single timings moved by 1.5 times. Two rounds of comparisons were wasted before I took the least
of many short runs, moving from core to core.

## Large blocks

| option | cycles, graph 1, Z 384, 13 rows | verdict |
| --- | --- | --- |
| Rotate by one unaligned load, with the first vector repeated after the column; addresses worked out in the loop | 7.2 to 8.4 | the first decoder |
| The same with the whole column stored twice, so nothing wraps | 9.6 | more stores, and the beliefs outgrow L1 |
| Addresses from a table | 6.4 | in a bare kernel, as are the next four |
| ... recomputing magnitudes rather than spilling them | 5.9 | kept, for rows of 19 |
| ... replying to one vector while hearing the next | **5.2** | kept; 5.6 in the product |
| ... a buffer for each edge, so that stores need no table | 5.5 | twice the L2 traffic |
| ... table entries loaded four at a time | 4.9 | only 2% in the product; dropped |

I expected the vector units to be the limit. They were not: a row hears all its bits (loads) and then answers them (stores),
and the processor does not look far enough ahead to overlap the two. Scalar loads of addresses compete for the same ports.

## The tables must be cached

Planning a block's routes took about 10 cycles an edge, whether forwards or backwards. I had guessed 3. That was a tenth of a
small block's time, and cancelled the faster rows. A cache of 512 plans, for 1.4 MB a thread, cut the fixed cost of a graph 1, Z 40 block
from 0.36 to 0.09 us.

## Small blocks

With one vector a column, a row waits for the one before. A load that straddles two stores took 16 cycles, against 11 for one that
matches a store.

| us for 6 iterations | unaligned load | byte permutation |
| --- | --- | --- |
| graph 2, Z 32, 17 rows | 1.78 | 1.48 |
| graph 1, Z 40, 10 rows | 1.82 | 1.60 |
| graph 1, Z 96 (two vectors) | 2.74 | 2.87 |

So Z up to 64 is permuted, where AVX-512 VBMI exists. On the default traffic the gain is too small to measure, because most
"small" blocks have Z above 64. It stays for low rates and single PRBs. Hearing the punctured columns last, to shorten the wait,
made no difference.

## The portable target

It took 760 us for the block that takes 4.5 with AVX-512. At `-O3` GCC unrolls Highway's 16-lane loops and then fails to
vectorise them. At `-O2` it takes 120 us, and the other targets are unchanged.
