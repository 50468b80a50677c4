# Small blocks sharing a vector: not worth it

**Idea.** Nine blocks in ten are 1 to 4 PRBs, and a pool sees those of many cells at once. Blocks of the same graph and lifting size
could fill one vector between them.

**Measurement.** `paths/shared_vector.cpp`. n interleaved blocks are one block of n times the lifting size, so the product's decoder
can be timed in place of a shared one. A group runs as many rows and iterations as its worst member. Interleaving, queueing and
waiting are free in this model, and it uses only the same lifting size to group. Two runs:

| small blocks waiting together | within one vector | up to 384 lanes |
| --- | --- | --- |
| 16 (a slot of 24 carriers) | 0.3 to 0.4% less time | 1.2 to 1.9% |
| 80 (120 carriers) | 0.5 to 0.8% | 0.4 to 1.4% |
| 640 (960 carriers) | 1.9 to 2.4% | 1.2 to 2.0% |

**Why so little.** I thought of small blocks as tiny, but a PRB carries about 550 bits at the mean MCS. Only 5% of them fill half a vector or
less. They are spread over dozens of codes. And what wider vectors gain is lost to the slowest member, since iterations range from 1 to 8.

**Choice.** One block at a time, which also keeps one task to one deadline. Look again if the traffic is mostly single PRBs at a low MCS.
