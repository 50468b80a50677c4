# W67: an upgrade from 0.3.0 raises the loss alarm if drained sites reboot

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** Every site was drained before the stop. After the upgrade and a reboot of the sites, the upper node raised the alarm and exited with 1.

**Cause.** 0.3.0 left no note of a drain, and every server had restarted.

**Fix.** An imported ledger has no roll, so no restart counts as harm. Its old users end once every server has answered. The price is that a loss from before the upgrade does not page, so the upgrade step says to drain first.

**Test.** `faults.drained_sites_reboot_during_an_upgrade`.
