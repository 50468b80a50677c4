# O2600: the steps of RanpoolSettingsDisagree leave a site that cannot start

**Status:** mended

**Found by** a model that followed the manual's procedures on real processes.

**How it showed.** A site's host booted with a wrong `carriers_per_site` or `carrier.users`. The operator copied the right configuration and restarted the site, as the alert says. It then exited with 2 at every start, and advised putting the wrong one back.

**Cause.** The wrong start had laid out `node-state` for its own sizes. Such a file was always refused, since it may hold a block's last copy. Only the check of the epoch asked whether the file had ever served.

**Fix.** Both checks now share one rule. The file is replaced if no site in it has had an ACK, no upper node in it has delivered a block, and no other process has it open.

**Test.** `faults.site_that_booted_with_wrong_sizes_serves_once_they_are_put_right` fails without the fix. `faults.start_with_wrong_sizes_keeps_the_last_copies` is for the other side. `operate.Guards.AStaleStateIsReplacedButOneThatAMistakeWouldLoseIsKept` had demanded the refusal for a state that had never served, and now demands it while that state is in use.

**Cost.** A site that has had no ACK since its host booted is no longer stopped by wrong sizes. It starts, and `RanpoolSettingsDisagree` fires, as after a reboot.
