# O3900: `ranpool pool move --wait` fails for a site that has not been created

**Status:** mended

**Found by** a model that played the scripts of 0.7.0's bugs on 0.8.0, before its release.

**How it showed.** The upper node took the spare site at once. The command still waited until its time was over, exited with 3, and said that the node may be dead.

**Cause.** It waited for the new holder to take a turn. Since the fix of L844, a spare has no turn until `ranpool pool add` admits its ledger.

**Fix.** A site that has no turn has moved once the store names its new holder.

**Test.** `faults.spare_site_moves_before_it_is_created`.
