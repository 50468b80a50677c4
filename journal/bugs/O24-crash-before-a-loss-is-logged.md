# O24: a loss is never logged if the upper node crashes within a second

**Status:** mended

**Found by** a model that tested the library of 0.4.0.

**How it showed.** Three runs had a gap and no log line. The upper node had been killed just after the gap.

**Cause.** Trouble is logged once a second, and a life takes the counters that it finds as told. The metrics kept the loss.

**Fix.** A start logs at `critical` what the state's counters have of lost blocks and users cut short.

**Test.** `faults.upper_node_crashes_before_it_logs_a_loss`.

**Cost.** Every start on that state repeats the line. If the host reboots within that second, the counters go too, and only the application's `gap` tells of the loss.
