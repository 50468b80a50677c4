# O6: a run call replaces the program's SIGPIPE handler

**Status:** mended

**Found by** a model that tested the library's clients of 0.3.0.

**How it showed.** After a run call, the program ignored SIGPIPE.

**Cause.** `ops/monitor.cpp` ignored it for the log, and CivetWeb for the metrics.

**Fix.** The log's thread blocks the signal for itself (H13), and the metrics server of O4 raises none.

**Test.** `faults.run_call_leaves_sigpipe_alone`.

**Cost.** None.
