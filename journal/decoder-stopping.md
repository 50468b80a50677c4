# When to stop decoding

**Problem.** Trying the CRC after every iteration cost an eighth of each, and the tenth of blocks that fail ran all 8.

The sign product of each check is computed anyway. Counting the failed ones in the last three rows costs almost nothing. I recorded
that count for 150,000 decodings over every MCS, a tenth of them combined, and fitted the rules in `schedule.h` offline.

## Trying the CRC

Cost in iterations a block: wasted tries at 0.13 each, plus whole iterations run after the block was already right.

| try when the failed checks are at most | Z up to 64 | 65 to 200 | above 200 |
| --- | --- | --- | --- |
| any number | 0.33 | 0.39 | 0.37 |
| 0.21 Z + 30 | 0.16 | 0.08 | 0.06 |
| 0.21 Z + 21 | 0.11 | 0.07 | 0.05 |
| 0.21 Z + 12 | 0.08 | 0.07 | 0.05 |

The rule is Z / 5 + 15. Fewer tries also give a wrong block fewer chances at a 16-bit CRC. Waiting for no failed checks at all
would be worse: the count is of checks as their row *found* them, and about half of blocks pass with over 3% failing.

A code block of several now has [a stricter rule, after any row](decoder-ending.md#choice).

## Giving up

Give up when the failed share is over `a + 0.05 x iterations left + 1 / sqrt(Z)`.

| a | iterations | failed | failed, over 16 rows | failed, combined |
| --- | --- | --- | --- | --- |
| never | 3.80 | 9.9% | 6.8% | 13.6% |
| 0.12 | 3.47 | 10.3% | 7.5% | 15.7% |
| 0.10 | 3.41 | 10.6% | 8.1% | 16.9% |
| 0.08 | 3.34 | 11.1% | 9.0% | 18.3% |

One rule for all was my wrong guess. At low rates the core rows show no progress until late, so `a` is 0.085 and 0.003 a row. Combined
transmissions lost up to 0.26 dB even so, and they seldom fail, so they never give up.

On the default traffic the final rule saves 6% of iterations, and failures go from 8.3% to 8.4% (0.05 dB at worst, at MCS 4). That is
less than I hoped: with 1 dB of fading, most failures are near misses. It matters more in a deep fade, where a block now stops after 2 or 3
iterations.
