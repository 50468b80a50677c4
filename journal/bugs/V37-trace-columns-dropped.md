# V37: a trace is misread, and the run says "Held"

**Status:** mended

**Found by** a model that wrote traces as real schedulers log them.

**How it showed.** A trace of 67.7 Mbit/s by the 64QAM table played as 7.4. Its rows at MCS 28 were taken for retransmissions.

**Cause.** Six columns were looked for, and any other was passed over with no word: `mcs_table`, `new_data`, `direction` and `layers` among them.

**Fix.** Each heading is read, mapped or ignored by name. Those four are read, and `layers` other than 1 is refused. What was left out is printed, saved with the scenario and given in the report.

**Test.** `scenario.TraceFile.*`, `verdicts.Trace.*` and `fuzz_trace`.

**Cost.** A trace with further columns needs `trace_ignore`. The pool has one table, so a row of another keeps its PRBs and its mean bits, and not always its modulation.

**Tried.** The nearest entry of the pool's table would be 23% out at MCS 1, by the tables. Carrying the error from row to row would make the file's order matter, so each row draws from its own slot and user.
