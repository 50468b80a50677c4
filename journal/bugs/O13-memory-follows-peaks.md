# O13: a service's memory is not flat within 1 MB on a host that stalls

**Status:** mended

**Found by** a model that ran `tests/service/service.py` with its strict judgement, for [C5](C5-weakened-tests.md).

**How it showed.** In 20 minutes at true time on an overloaded host, with 5,317,985 blocks, the test failed: a site's allocated memory peaked at 13.6 MB in the first half and 15.1 in the second. It was 10.6 a minute later. Everything else passed: the disk, and resident memory, which rose by 0.8 MB at most in the second half, and by 1.2 to 5.2 from the first minute. A shorter run, on a version that did not land, had failed on the servers' resident memory.

**Cause.** No leak was found. What is allocated has no trend in any node, and no address space grew after the second minute. A site's figure includes its third copy, which swells at each stall. Resident memory, read by mapping every 30 s, grew in three places, each of a fixed size:

| Where | Growth in 18 minutes | Why |
| --- | --- | --- |
| A server's arenas | 2.5 to 3.0 MB, most of it in the first six | Each size keeps up to 4 MB of freed memory for itself (`base/arena.cpp`), so the sizes' separate peaks add up |
| Each node's 32 receive buffers | 0.2 to 0.8 MB, of 2 | a longer burst touches more of them |
| A site's state file | 0.3 and 4.0 MB, in steps | the longest stall's third copy |

The sites', the upper node's and the switch's own regions grew by 0.5 to 1.3 MB, ever more slowly.

**Fix.** Both were wrong in part. Two runs of 5 minutes, side by side on a loaded host, had the same large peak at the start of each half:

| Between peaks, minutes 3 to 5 | A server's resident memory rose by |
| --- | --- |
| each size keeps 4 MB | 0.5 to 1.5 MB |
| each keeps 64 kB | 0.2 to 0.3 MB |

- The arena crept. A size above 1 kB now keeps 64 kB, and the rest of its memory serves any size.
- The test took a stall of its host for growth: a sample that met a backlog, or a record stall in the second half. It now begins with the worst peak, by stalling each node, and the upper node until the third copies are full. It takes what is allocated as each minute's least, which a leak raises and a backlog does not. Its limits are the same.

Pages that a peak has touched still stay resident. The next peak needs them, and giving them back would put page faults on the slot path.

**Test.** `base.Arena.ThePeaksOfLargeSizesDoNotAddUp`, in which six peaks of 2 MB took 12 MB before. `tests/service/service.py`, which is not in CI, passed its 20 minutes at true time on three shared CPUs, with 5,510,820 blocks. In the second half no node's resident memory rose by over 0.45 MB, nor what was allocated by over 0.15.

**Cost.** None measured: `ranpool bench server --cores 2` took 10.1 to 13.5 us a carrier's slot, against 10.8 to 13.2 (four runs each, on a loaded host).

**Tried.** 64 kB for small sizes too left so few blocks scattered that large ones were carved between them, and 20% of a small arena was lost. A second peak in the second half is no fair test, since the backlog falls on the servers differently each time.
Three runs at idle priority on a host with twice as many threads as CPUs ended for lack of traffic. There 0.4.0 carried none either.
