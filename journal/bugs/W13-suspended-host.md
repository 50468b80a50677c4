# W13: a site whose host was suspended airs stale slots

**Status:** open

**Found by** a model, on the real programs with a mock of the host's clocks (`suspended_site_airs_stale`).

**How it showed.** In 5 pauses of 0.1 s, 11 slots aired over 100 ms after their end.

**Cause.** The pool's time rode on `CLOCK_MONOTONIC`, which stands while a host is suspended.

**Fix.** It rides on `CLOCK_BOOTTIME`. Still open: a virtual machine that is paused with all its clocks, and whose real-time clock is set when it resumes. That looks like a step of the host's clock, so the site airs what it had gathered before a peer corrects it.

**Test.** `live.Clock.CountsTheTimeThatItsHostWasSuspended`. The open part has `faults.machine_of_a_site_is_paused_with_its_clocks`, which is marked.

**Cost.** None.
