# How a code block ends, and why the decoder did not halve

**Problem.** On the busy hour the decoder is the largest part of a server's PHY, and the aim was half of 0.7.1's time. A prototype's trace showed that a wide code block's last iteration mends only 1 to 10 bits, so a cheaper ending looked like the largest gain.

**Result. The aim was missed by far.** Wide code blocks take 0.96 to 0.97 of 0.7.1's time, and small ones 0.99 to 1.03, with AVX2 and with AVX-512 alike. In a replayed server the difference is within the noise.

## Method

The soft bits of 42,000 first transmissions were recorded from a simulated `busy-hour.yaml`. Code blocks of over 4 PRBs are 54% of them and four fifths of the work, and 83% of those have graph 1 and Z 384.

- **A model** ran the product's arithmetic on a fifth of them, row by row in any order, and counted AVX2 instructions. It takes a second, so it tried about 200 schedules and rules.
- **Timings** are of shared libraries that decode 2,000 of them by turns in one process, with each block's least time. *Cold* runs write 1 or 2 MB and run other code before every 16 blocks. The host was a loaded Emerald Rapids, so only ratios hold, to about 2%. Nothing was timed on a Zen.

In the model a wide code block is 72,000 instructions: 60% core rows, 24% extension rows, 9% priming, 4% decisions and CRCs, and 3% loading. A small one is 20,500, and 15% of that goes to blocks that fail.

## What was tried

Shares of a wide code block's instructions, in the model.

| option | instructions | |
| --- | --- | --- |
| Stop after any core row, with a free oracle | 0.92 | the limit of the next row |
| **... when the last two rows found at most Z / 16 + 3 checks failed** | **0.95** | 0.98 for small blocks |
| A row with few failed checks runs only the vectors that have one, in place | 0.91 | needs unaligned stores, which may be slow on Zen 3 |
| ... and copies the other vectors, in steps of 64 checks | 0.94, and 0.92 with the stop | built: `paths/sparse_rows.patch`. Timed, it gained nothing beside the stop. Steps of 32 gained 1% |
| ... only where a message bit is weak too | 1.01 to 1.13 | wrong parity bits must be mended as well |
| ... answering only the weakest bit of each failed check | 0.94 to 0.97 | |
| Flip weak bits whose checks mostly fail, on packed signs, priced at 3,000 | 1.01 to 1.07 of the stop alone | mends about half |
| Peel the weak bits as erasures, priced at 6,000 | 1.05 to 1.12 of the stop alone | |
| Late rows neither take back nor store their replies | 1.07 to 1.32 of the stop alone | 3 to 11 times the failures |
| Go back to the extension rows when the first core rows fail many checks | 1.01 to 1.07 | on blocks through plain noise |
| Any other order of the core rows | 1.00 to 1.01 | |
| Prime with more rows, or fewer | 1.00 to 1.05 | |
| A reply graded by the bit's own size, with no comparison or blend | 1.00 | two steps fewer on Intel with AVX2, none on Zen 3, and one more with AVX-512. Not built |
| Give up sooner, in six ways | 0.93 to 1.00 | for each 1% saved, 5 to 9% more of the wide blocks at the waterfall fail |

**Why no ending is cheap.** Most failed checks are those of the three parity columns with two checks each, which the modulation's weakest bits carry. A row still finds 10 to 30 of 384 failed when the message is already right. The last wrong message bits are the ones that share checks with those, which is just what a rule on signs cannot untangle.

**Rows that the rate makes useless** were already left out. What remains is the unsent half of the last row, about 1.5% (est).

## Choice

Only code blocks of graph 1 with a second CRC behind them stop after any row, and only in an iteration of the core rows alone. For small blocks the extra branches cost more than the rows saved: they took 3 to 6% longer. The rule is stricter than the one for whole iterations, so the CRC sees a wrong message 0.44 times a code block, against 0.47.
Lone code blocks, and all that ask for [parity](parity-checks.md), gave the same bits as 0.7.1 in every comparison. Of 4,000 wide code blocks at the waterfall, 1,071 fail where 1,074 did. The 56 points of `bench_phy_tables curve` move by 0.00 dB in the mean and by 0.04 at most.
Seven points of `bench_wrong_passes`, with 6.2 million failed blocks, pass the same 121 wrong ones by their CRC as 0.7.1 does, and none with parity.

## The fixed costs

| change | by itself |
| --- | --- |
| The prototype primed six vectors side by side, in registers | With AVX2 it spilled, and took 1.35 times as long as 0.7.1's priming. Pinning its sums, or taking four vectors, was worse again. Dropped |
| A priming routine for each length of row | 1% faster warm, and 3% slower cold. Dropped for one routine |
| The prototype fetches a code's routes during the estimate | It measured 0.3 us live, with its priming and loading, by `perf` only. Kept |
| The decoder's memory in huge pages | Finding and fetching routes took 0.65 to 0.81 of their samples in a replayed server, which is about 0.1 us a carrier-slot |

Routes that do not depend on Z would need no cache, but gathering their shifts costs about 1,000 instructions a block (est), which is what the cache's misses cost.

The prototype also tried the kernel, bare, on Zen 5. A reply of 9.5 operations and not 12 took 0.95 of the time, and 0.80 with the addresses of Z 384 compiled in. Neither was built. That reply has no place for the offsets, and needs one more step with AVX2. The compiled rows would be 70 kB of code (est).

## Runs of code blocks on one core

The prototype put the cost of sharing a block between cores at 0.8 us a carrier-slot (est). Counters in live servers of three cores showed that 59% of a wide block's tasks run on another core than its estimate did. But only one in six of those had any other job of the slot waiting in its queue.
So a rule that prefers other work would save about 0.1 us. The rest is done by cores that would be idle, and keeping it from them would lengthen the slot's last verdict. The queue is unchanged.

## Wrong guesses

- That a cheaper ending would save a quarter, since it skips a whole iteration. An ideal stop saves 8%.
- That instructions saved are time saved. The first build of the stop was 13% slower than 0.7.1, because one more lambda kept a row's vectors in memory, [again](phy-in-the-busy-hour.md#wrong-guesses).
