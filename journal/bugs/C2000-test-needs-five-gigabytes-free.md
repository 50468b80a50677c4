# C2000: a test needed 5 GB of free disk

**Status:** mended

**Found by** CI, which refused a submission for it.

**How it showed.** In `membership.PoolCommand.GrowsUnderLoadByServersAndSitesThatBringTheirAddresses`, `gather` refused the history of server-3, whose eleventh piece followed a hole.

**Cause.** A node drops its history while the disk has less room than its host's spools may still take, which is 1 GB each. The first three servers knew of three spools, and the two that joined knew of five. CI's free space was not recorded, but only a disk that hovered about 5 GB explains why the first three were whole, and why a history of 10 kB had eleven pieces. The product did as its manual says.

**Fix.** The pools that tests start by hand have spools of 64 MB, which is far more than they write. No assertion changed. `docs/development.md` says how much disk CI needs.

**Test.** That test, with its folder on a file system of 4.6 GB. Before the fix, server-3's history was missing. After it, the test passed.

**Cost.** None.

**A second model's verdict: as strict.** Only the spools' bound changed, and none of those tests fills a spool. It broke `operate.Guards.AHistoryLeavesTheSpoolsTheirRoom`, which looked for the old bound in order to raise it. That test now raises the new one to the same size.
