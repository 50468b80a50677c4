# H706: one site's storage ended its whole upper node

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** After a backup of one site's log was put back, the node exited with 4, and its two other sites lost their service.

**Cause.** Only a site that was taken from another node could be given back. A stale ledger or an error of any other ended the run.

**Fix.** The node enters the site in the store as given up, and any node may take it. It ends only if it has no other site left.

**Test.** `Heirs.ANodeThatFailsWithOneOfItsOwnSitesPassesItOnAndKeepsTheOther` and `faults.restored_log_of_one_site_stops_no_other`.

**Cost.** Such a fault shows by `RanpoolSitesCannotMove`, and not by an exit.
