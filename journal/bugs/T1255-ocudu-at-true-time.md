# T1255: an OCUDU gNB has held only in stretched time, and ignores the budget

**Status:** open

**Found by** a model that ran an OCUDU gNB and srsUE on the pool, on a busy host.

**How it showed.** At true time the phone's link failed. [The real stack](../real-stack.md) has the figures for each time scale.

**Cause.** It is not isolated. The gNB with its own PHY did not keep true time on that host either. Apart from that, OCUDU's scheduler does not hear the pool's budget. In overload it goes on granting, and drops a phone after `max_consecutive_kos` failures.

**Fix.** None. The connector replaces only parts of OCUDU's PHY, and has no hook in its scheduler.

**Test.** None is marked. Both faults are in a running gNB, and the tests do not build OCUDU.

**Tried.** Polling did not help. A quiet host and a real radio were not tried.
