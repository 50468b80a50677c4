# H1059: a replaced site that hands over ends the users of its replacement

**Status:** mended

**Found by** a model that tested the fix of [L849](L849-site-whose-name-has-moved.md).

**How it showed.** A site crashed, was replaced by name, and restarted with its state. It briefly aired the cell, and all users of its replacement ended, though no block had been missing.

**Cause.** By reading: a site can hand over only as the ledger's present run, so it displaces its replacement's. Before L849's fix, that took the old address.

**Fix.** The upper node no longer records a retired host's run. It tells that run that it is replaced. The site then ends its own users, which makes their acknowledged blocks strays, and leaves once those are confirmed. The replacement's users end only if a stray is of their own generation, as after a restore of the ledger.

**Test.** `faults.site_that_hands_over_ends_no_user_of_its_replacement`.

**Cost.** None is new. The replacement is still off the air while the old host has the address.
