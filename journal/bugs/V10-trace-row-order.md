# V10: a trace depends on the order of its rows

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** With more RNTIs than places over time, a trace sorted by RNTI had six times the delay, and one that was newest first or shuffled was refused.

**Cause.** `rig/scenario/trace_csv.cpp` deals places in the file's order, before the sort.

**Fix.** The RNTI is kept through the sort, and places are dealt in the merge.

**Test.** `faults.trace_with_more_rntis_than_places`.

**Cost.** 8 more bytes a row in the temporary file.
