# O822: the manual did not say that a stopped site needs the store

**Status:** mended in the manual. The wait is a cost of [warrants](../warrants.md).

**Found by** a model that tested the fixes for 0.7.1 on real processes.

**How it showed.** A site that was stopped with SIGTERM and started again got no ACK while etcd was away. 0.7.0 served it, and the manual named only a drain and a reboot.

**Cause.** A clean stop seals the run, as a drain does, and so withdraws its warrant. The next run begins only once the store has its turn and its warrant.

**Fix.** The limits, the deployment guide and the changelog's costs say so.

**Tried on paper.** Serving without the store. A backup of the application from before the new run would then pass for the latest. It shows the site as sealed, so it would miss that run's blocks with no page.

**Test.** None, since the programs are unchanged.
