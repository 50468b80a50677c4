# V753: boxes are sized for a trace's mean

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** The largest box could not carry its site's rows, so the pooling gain was wrong.

**Cause.** A site that was played alone lost the trace, and got the traffic model at the trace's mean. So did the site that `other_limits` tries alone.

**Fix.** Both keep that site's rows.

**Test.** `faults.size_gives_a_box_its_sites_rows_of_the_trace`. Without the fix, the box refuses 44% of the PRBs.
