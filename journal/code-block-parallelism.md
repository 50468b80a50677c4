# One task a block, or one a code block

**Problem.** A full carrier at the highest MCS is one transport block of 35 code blocks. Admission gives the owner 650 us after the last
sample. One core needs about 200 us for such a block with our LDPC decoder, and about 1,050 us with the tunable decoder at its defaults.

## Measured

Both are built: `pool.tasks: code_block` and `block`. Live at true time, `scenarios/full-carrier.yaml`, 3 s, one run each, on servers of 4 cores.
"To decoded" runs from the last sample leaving the site to the first hold, so it includes 75 us of fibre. Times are microseconds.

| decoder | task | to decoded, p50 | p99 | p99.9 | verdict, p50 | p99 | PRBs refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| LDPC | **code block** | 177 | 220 | 291 | 784 | 845 | 0 |
| LDPC | block | 255 | 476 | 1,037 | 885 | 1,199 | 0 |
| tunable | **code block** | 411 | 482 | 878 | 1,012 | 1,156 | 0 |
| tunable | block | 1,153 | 1,338 | 1,406 | 1,754 | 1,943 | 88% |

The last row was taken while admission still let such a block have all of the slack, and 3.6% of its slots were late.

## Choice

A task for each code block. With the slow decoder it is the difference between carrying a full carrier and refusing it. With LDPC the median gains only
80 us, less than we expected, since the decoder is quick and the fibre is most of what is left. The tail gains much more.

What makes it cheap:

- A job is one entry of the deadline queue with a counter of tasks, not 35 entries. That is also why a takeover of 3,000 code blocks is about 90 queue operations.
- The channel estimate is a first step, done once. Each code block would otherwise estimate over all PRBs.
- A block of one code block, which is nine in ten, runs all three steps as one.

The downlink goes the other way. Encoding a small block takes 0.3 us and a step of the queue about 1, so a site's whole slot is one task unless it is over 25 us of work, and then there is one for each carrier.

Keeping [runs of code blocks on one core](decoder-ending.md#runs-of-code-blocks-on-one-core) was counted later, and would save little.
