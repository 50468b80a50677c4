# V24: `size` leaves out a trace's rows after `duration_s` in silence

**Status:** mended

**Found by** a model that tested the operator's tools in 0.4.0.

**How it showed.** It answered 3 cores and 0.076 Gbit/s for a trace whose peak came after `duration_s`, and which needs 8 cores and 5.81.

**Cause.** `sizing::run_length` took `duration_s`, and only the trace's first slot was checked against that.

**Fix.** It is exit 2, with the `duration_s` that plays the whole trace.

**Test.** `faults.size_with_a_trace_that_outlasts_the_run`.

**Cost.** To size a part of a trace, cut the file.
