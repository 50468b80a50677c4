# C7: a stall of 5 ms fails tests that want exit status 0

**Status:** mended

**Found by** a run of CI on an overloaded machine. An earlier version had put a retry around it.

**How it showed.** `launch.RunTest.DamagedAndMisroutedDatagramsAreCountedAndDropped` exited with 1, since 6 of 431 slots were rig-late, and at most 1% may be.

**Cause.** The test was wrong, as C2 was. `time_scale: auto` gave it 20, where a stall of 5 ms counts as the rig's lateness, and virtual machines stall for longer. `KeepsThePromisesAndDoesNotOverwriteItsResults` has the same need. So has `operate.PrometheusTest.ScrapesARunAndAgreesWithItsReport`, which failed once in the same way at a stretch of 25. It starts Prometheus on the rig's two CPUs, just as its loss begins.

**Fix.** All three stretch time 100 times, as they did under the sanitizers already, and Prometheus has the lowest priority. Workload, seed and assertions are the same.

**Test.** Those three. A second model [checked the changes](../replaced-tests.md).

**Cost.** About 50 s of CI.
