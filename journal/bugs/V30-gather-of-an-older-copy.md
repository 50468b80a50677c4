# V30: `check` names a loss when `gather` has only an older copy of one folder

**Status:** mended

**Found by** a model that tested the operator's tools.

**How it showed.** One host's folder was copied in mid-run, and gathered with the others' final folders. With the upper node's, `check` said that 772 acknowledged blocks were lost in silence. With the site's, it broke `one_outcome` about 770 times. Nothing was lost.

**Cause.** `gather` asked that each life be there ([V25](V25-gather-without-a-first-host.md)), and not that the last one reach to when it was heard. No later life says where the node had got to.

**Fix.** `gather` is exit 2 if the last life of a site or an upper node was heard for longer after its history ends than a crash explains: 40 ms of wall time and 20 ms of air time. The checker accepts nothing more. What a server's history lacks counts as unverified, as before.

A copy from within that time looks like a crash, and a crash with no restart was accused in the same way. `check` now sets aside each breach that the missing records could clear: a block that the upper node may have delivered, or the site acknowledged. If there is one, and no other breach, it is exit 2. So it never turns exit 1 into 0.

**Test.** `OlderCopy.*` in `tests/rig/gather`. Two of them plant breaches beside a crash, which are still exit 1.
On real processes, copies were made every 4 ms of air time up to a stop. Of 48, 5 gave a false exit 1 before. Of 144, none did afterwards.

**Cost.** A run may get no verdict if a site or an upper node died for good under load. A real loss in just those moments is then exit 2. Beside another breach, they count in `deliveries_unverified`.
