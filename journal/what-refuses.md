# What refuses with equalised layers

**Problem.** With layers, the pool should carry four times the carriers a core that 0.7.1 carries with every antenna. On 4 servers of 2 cores that is 8 against 2, and 8 was not carried, though the cores were about 55% busy.

**Result. The aim is missed.** On a quiet host 6 a core were carried three times of three, and 7 and 8 each twice of three. On three busier hosts 8 was never carried, in 54 runs. A carrier-slot still costs about 36 us, against a floor of about 10 (est). The gains are in admission and in the rig, and not in the cost.

A model measured all of this on `busy-hour.yaml`. Live runs took 3 s at true time, on 32-vCPU Zen 3 virtual machines that ran nothing else, but whose hosts had other tenants.

## Which test refuses

A temporary trace summed the terms of the test at each refusal, in six servers of three live runs at 8 a core.

| the term that refused | share, by work |
| --- | --- |
| A partner's jobs, if it were lost | 72% |
| Doing the largest block again, if this server were lost | 25% |
| The half of a partner that this server may fill | 3% |
| A shard's packets | under 0.5% |

| a server's uplink slot | core-us |
| --- | --- |
| Two cores, from the first sample to the last useful result | 3,170 |
| What admission hands out for a crash, without heartbeats, the downlink's receiving and the margins for errors | about 2,500 |
| Of that, kept for the heaviest partner's jobs (derived) | about 600 |
| Booked at a refusal, with the refused block | 1,910 to 1,980 |
| Of that, packets | 440 to 550 |
| The mean slot's demand (est) | 1,700 |

So the pool is about 87% full by the test that binds, with wide blocks of some 400 us. The cores look idle only because the window is 63% of the period, and a quarter of it waits for a crash. No term was found to be booked twice.

The rig did not limit those runs: under 0.1% of their slots were rig-late. On busy hosts its stalls blank over 0.5% of the downlink, which fails a run by itself.

## Each change by itself

Simulated figures are at 8 a core and `slowdown: 2.6`, which costs 36 to 37 us and refuses about as much as the live pool. They are the delivery's 99th percentile in ms on seeds 1 to 3, and the limit is 30. *Bystanders* is the mean share refused in `sim-admit-bystanders-through-a-crash`, over six seeds.

| change | p99 | bystanders, % |
| --- | --- | --- |
| Before | 73, 112, 41 | 6.1 |
| A retransmission is booked by the decoder's table (kept). This row booked it as a first transmission, which is nearly the same | 64, 44, 33 | 5.0 |
| ... and a lasting load's narrow blocks go first | 66, 44, 34 | 4.2 |
| ... and then the widest, of any site with all its tokens | 32, 38, 30 | 6.6 to 6.8, and over the case's limit of 8 on seed 1 |
| ... only of sites that owe under 10 slots | 66, 45, 32 | 4.5 |
| ... only of sites that owe under 24 slots (kept) | 34, 39, 32 | 6.1 |

The order is a trade: it halves the worst tail, and gives back what the price had gained for bystanders. The figure of 24 was chosen on these seeds. Live, the host's noise hides both changes.

**Retransmissions** were booked at 1.5 times a first transmission. A wide one takes about 0.75, since combined receptions pass sooner and code blocks that have passed are skipped. The booking does not count on that skipping, which a standby cannot do.

**Unpacking the layers** is now one pass that is compiled for each width. In duels with AVX2, a server takes 0.986 of its time with the uplink alone, and 0.994 in the busy hour.

## Two threads of one core

Servers' jobs took either 2.2 to 2.9 times the table, or about 3.5. The guest is told of no hardware threads, but 2 to 10 pairs of its 32 vCPUs were one core's. On Zen 4, a line passes between such a pair in 25 ns and not 27 to 29. So [the survey](live-runtime.md#which-cores) preferred them, and gave a server one core for two.
A loop of vector arithmetic takes 0.84 us alone, 1.14 beside a thread that pauses, and 1.65 beside itself. Fences, divisions and cache misses are no kinder than pausing.

The survey now finds such pairs by their shared multipliers, and leaves the second thread to the rig. **This is the rig's gain, and no real server's.** 0.7.1 has the same flaw. With this and the keeper's change below patched in, it did not carry 3 a core in three runs, of which only one was quiet.

| live, by turns | the old survey | the new | and the keeper parts them too |
| --- | --- | --- | --- |
| A quiet host, 7 a core: p99 in ms | 149, 24, 31 | 23, 24, 42 | |
| The same, 8 a core | 135, 107, 33 | 77, 29, 22 | |
| A busier host, 8 a core: Mbit/s of about 1,080 | 781, 815, 887, 950, 824, 956 | 893, 889, 1,003, 966, 951, 1,032 | 836, 838, 959, 952, 936, 916 |
| Another such host | 1,052, 979, 869 | 898, 840, 992, 971, 976, 985 | |

A fourth host took up to 4% of the CPUs' time, and showed nothing. Hosts move vCPUs, so some servers still reach 3.5.

## What lost

| tried | result |
| --- | --- |
| The keeper finds such pairs during the run, and swaps (`paths/keeper_parts_threads.patch`) | Worse in all six pairs, with about twice the swaps. The patch also times its probe by a clock that waits for loads. The present one can read 10 ns for six lines, and that was not timed apart |
| The oldest first after the narrow; the busiest site first | 36, 45, 32 and 33, 40, 31 ms. The latter puts a surge first |
| Wide blocks wait until all shards have their plans | Nothing |
| One shard for two cores | 35, 73, 32 ms |
| Fetching a small job's samples when it is queued | Nothing, in a duel |
| Selling half of what a sprint keeps after a crash | 30, 34, 28 ms against 64, 44, 33. Not taken: [it makes crashes late](margins.md#what-lost) |

## Not built

- **A site's small blocks as one batch.** With layers, packets are a quarter of a slot's booking, and half of that goes by the block. Halving that part would free about 6% (est), for a new wire and store. A narrow block's job is about two thirds decoder, which a batch does not shorten.
- **Sending each block as soon as it is equalised.** The cores idle for the site's 150 us, which is a tenth of the window. The real site equalises all before it sends, and the rig must not be quicker. This is the largest gain that is left.

## Prices

`bench/prices/fit.py` on a loaded Zen 4 gave `equalised` 0.92 for 0.95, which was taken. In a duel with AVX2, narrow blocks took 2.35 times their booking and wide ones 2.11, so the proportions hold.
It also gave `narrow_block` 0.79, `flat` 1.04, `tracked` 0.93, `layers` 1.06, `encoding` 1.20, `block` 0.65 and `simulated_block` 1.05. Those were left, since the last fit was on another kind of processor. With them, `sim-admit-cores-win-back-the-link` refused 41% on one seed, over its limit of 38.

## Wrong guesses

- That the fixed cost of a job was booked on top of the learned scale. The scale already has it.
- That the order could not matter, since [seven had moved no size](margins.md#which-blocks-wait). Near the limit it halves the tail.
