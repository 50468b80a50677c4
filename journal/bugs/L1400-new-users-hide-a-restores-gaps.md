# L1400: after an `adopt`, new users take the numbers of those that the restore lost, and no gap is named

**Status:** mended

**Found by** the test of [L71](L71-move-is-rolled-back.md), after the fix of [W843](W843-adopted-ledger-serves-an-ended-user.md).

**How it showed.** A site moved back to its first host, and its application was restored from a backup of the move and adopted. `RanpoolLedgerBehind` paged, but no gap named the second host's blocks, and their numbers were used again.

**Cause.** Only the servers know of users that came after the backup, from the blocks that they have freed. Their word was ignored for a generation that the site had or might yet claim. The site's old users used to go on until a census had named the later ones. With W843's fix they end at once, so the new users took the lost generation first.

**Fix.** A generation of which the servers have freed blocks that the ledger lacks is opened at once, so new users get a later one, and it ends with a gap. A ledger that is behind, and has given no warrant, takes no run of its site until the servers have answered a census. That wait ends 500 ms after the node begins to serve the site, at the latest.

**Tried on paper.** A wait with no end would keep the cells off the air for as long as servers of two failure domains are away. If they answer later than the wait allows, or have all restarted, only the page tells of such users, as before. Every run waits, and not only a fresh one, since a user that leaves is given a successor too.

**Test.** `faults.site_moves_back_and_its_application_is_restored` fails without the fix.

**Cost.** After an `adopt`, a site joins one census later, which is at most 500 ms.
