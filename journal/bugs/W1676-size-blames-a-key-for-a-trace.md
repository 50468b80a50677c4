# W1676: `size` blames `traffic.uplink_load` for an overfull trace

**Status:** mended

**Found by** a model that tested the command-line tools.

**How it showed.** A trace whose slots counted within the frame got `scenario:76: traffic.uplink_load: 18.315... is outside 0 to 1`. The scenario had no such key.

**Cause.** Each site's box is a scenario of its own, which got the trace's load and was parsed again.

**Fix.** Before any run, `size` refuses a trace that asks a site for more PRBs than it has, with the site, the factor and the likely causes.

**Test.** `faults.size_names_a_trace_that_overfills_its_carriers`.

**Cost.** None. `simulate` still plays such a trace as an overload.
