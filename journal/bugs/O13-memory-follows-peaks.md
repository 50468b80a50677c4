# O13: a service's memory is not flat within 1 MB on a host that stalls

**Status:** open

**Found by** a model that ran `tests/service/service.py` with its strict judgement, for [C5](C5-weakened-tests.md).

**How it showed.** In 20 minutes at true time on an overloaded host, with 5,317,985 blocks, the test failed: a site's allocated memory peaked at 13.6 MB in the first half and 15.1 in the second. It was 10.6 a minute later. Everything else passed: the disk, and resident memory, which rose by 0.8 MB at most in the second half, and by 1.2 to 5.2 from the first minute. A shorter run, on a version that did not land, had failed on the servers' resident memory.

**Cause.** No leak was found. What is allocated has no trend in any node, and no address space grew after the second minute. A site's figure includes its third copy, which swells at each stall. Resident memory, read by mapping every 30 s, grew in three places, each of a fixed size:

| Where | Growth in 18 minutes | Why |
| --- | --- | --- |
| A server's arenas | 2.5 to 3.0 MB, most of it in the first six | Each size keeps up to 4 MB of freed memory for itself (`base/arena.cpp`), so the sizes' separate peaks add up |
| Each node's 32 receive buffers | 0.2 to 0.8 MB, of 2 | a longer burst touches more of them |
| A site's state file | 0.3 and 4.0 MB, in steps | the longest stall's third copy |

The sites', the upper node's and the switch's own regions grew by 0.5 to 1.3 MB, ever more slowly.

**Fix.** None.

**Test.** `tests/service/service.py`, which is not in CI. It has not been run on a quiet host.

**Tried.** With 32 kB kept for each size, the servers' resident memory rose by 0.06 to 0.27 MB from the second minute to the fourth, against 0.85 to 1.13, and ended 2 to 3 MB lower (one run each). That was left out, since its cost on the slot path was not measured. The run still failed on a site's peak, and then restarted every node on a full disk.
