# C5: tests that were weakened, or cannot fail

**Status:** open

All is mended but the live cases' lateness, which still cannot fail CI, since one stall of a shared host would. `scripts/test release` does fail on it. `faults.case_that_misses_its_limit_of_lateness_fails` is marked: a simulated pool with 6,497 late slots passes a live case's limit of 150.

**Found by** a model that reviewed the tests of 0.3.0.

**How it showed.** Each passed where the system falls short.

**Cause.** Most had been fitted to the program after a failure.

**Fix** and **Test.**

| Test | Now | It shows |
| --- | --- | --- |
| `live-server-*` | The limit of lateness is always evaluated, and a miss is printed. It fails only with `--quiet-host` | [T12](T12-spool-removal-stalls-a-core.md) and [T15](T15-closing-sweep-over-a-backlog.md). One play in six still missed the limit on a quiet host |
| `service.py` | Judges peaks, the whole disk and resident memory. CI's 12 s still judge the disk by medians, since one stall moves a peak | [O13](O13-memory-follows-peaks.md) |
| `search.PlantedBugs` | Each bug must show by its own whole symptom | passes |
| `server.LedgerWithLoans` | Plays a crash in every slot with the loans that ship. The overrun must stay within the loan | [T2](T2-late-in-surges.md): 3.4 ms of work is queued where 2.6 fit, and 2.85 beside a downlink |
| `api.PoolTest.ADecoderThatKeepsLying...` | The decoder never turns honest, and nothing wrong may be delivered. The test in which it does stays, under its true name | [H14](H14-dead-decoder-keeps-sites.md): a user is stuck |
| Sizing | A run counts only if it holds, and 19 of 20 must ([V8](V8-size-too-small.md)) | passes |
| `sim-admit-switch-stutters` | Has a twin on ten seeds, with the same limit | [T10](T10-stutter-refuses-too-much.md) |

**Cost.** About 15 s more of live tests, and more under the sanitizers.

**Tried.** The live cases' lateness cannot be [stretched](../ci-time.md), and the simulator did not show their bugs. A version that did not land played a late case up to five times, which is a retry.

**Flaky tests.** Reading the live tests also gave these, none of which had been seen to fail.

- A test's port was free for other lanes until its node started, and while that node was down. It is now reserved until the test ends.
- `service.short` could pick the package tests' ports, and a stall made a sleep in `namespaces` negative.
- `eventually` waited 20 s under the sanitizers too, where time is stretched four times as much. At that scale two tests took 12.6 s without a sanitizer. It now waits the same air time.
- Stalls of the host are [C8](C8-stalls-fail-live-tests.md).
