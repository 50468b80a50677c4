# H701: two reboots of a big site ended its upper node for good

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** With 36,864 places on `DurableApplication`, the node exited with 2 at the site's second reboot, and at each later start.

**Cause.** The ledger had 65,536 entries whatever the site's size, and each place needs two that are never erased.

**Fix.** `DurableApplication` lets the pool choose, which gives 16 entries a place. An application that has room for fewer than two a place is refused at its start. One search for entries to erase now frees those of a 256th of the places, since a search for each place would take the square of their number.

**Test.** `BigSite.ItsUsersEndAfterEachReboot` and `BigSite.AnApplicationWithTooLittleRoomIsRefusedAtTheStart`.

**Cost.** The ledger of a site of over 4,032 places can grow to 1 kB a place, which each checkpoint writes.
