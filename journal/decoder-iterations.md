# Fewer iterations, and fewer errors

**Problem.** Once the inner loop was near its limit, time was the number of iterations: 4.6 a code block near the 10% error
point. And plain offset min-sum had no margin over OCUDU's scaled min-sum.

## The order of the rows

The same 12,000 or so code blocks for each order, at most 8 iterations.

| order | small, graph 1 | small, graph 2 | large | large ones failed |
| --- | --- | --- | --- | --- |
| the standard's | 4.54 | 4.89 | 4.64 | 8.4% |
| reversed | 4.22 | 4.31 | 3.79 | 6.9% |
| shortest first | 4.29 | 4.48 | 3.89 | 6.9% |
| those with one punctured column first, then shortest | 3.92 | 4.33 | 3.70 | 6.7% |

A hill climb from the last order, checked on other blocks, gained 2% more for large blocks and 3% for graph 2, mostly by
reordering the core rows. `routes.cpp` has a tidied form of its result. This was the largest single gain, and it costs nothing.

Leaving the core rows out of the first iteration saved about 5% of the work but failed more blocks (16% against 11% at the highest
rates), so it was dropped.

## The check rule

I expected a better approximation of sum-product to save iterations. A search over look-up tables of offsets saved 3%. What it did show
is that long checks want a larger offset when their two weakest bits are close, which takes three operations and no table.

Share of blocks failed at fixed SNRs:

| rule | MCS 4, 2 PRBs | MCS 19, 2 PRBs | MCS 16, 13 PRBs | MCS 27, 7 PRBs |
| --- | --- | --- | --- | --- |
| 4 a nat; offset 1, and up to 2 more for a close second in checks of 7 or more | 0.095 | 0.096 | 0.061 | 0.084 |
| ... and offset 2 for the weakest bit | 0.076 | 0.073 | 0.039 | 0.128 |
| **5 a nat; offset 1, up to 3 more, and 2 for the weakest, in checks of 5 or more** | 0.071 | 0.076 | 0.029 | 0.081 |

The first of these was level with OCUDU on small blocks, and up to 0.03 dB behind. At 4 a nat no whole-number offset suited both
middle and high rates, so the scale changed.

Offsets depend on the scale. With soft bits 1.5 dB too large or too small, errors rose by up to 3.5 times. So the
demapper has to know its noise, and `ranpool codec decode` estimates the scale of what it is given.
