# H1059: a replaced site that hands over ends the users of its replacement

**Status:** open

**Found by** a model that tested the fix of [L849](L849-site-whose-name-has-moved.md).

**How it showed.** A site crashed, was replaced by name, and restarted with its state. It briefly aired the cell, and all users of its replacement ended, though no block had been missing.

**Cause.** By reading: a site can hand over only as the ledger's present run, so it displaces its replacement's. Before L849's fix, that took the old address.

**Fix.** None yet. L849 lost blocks, so its fix stays.

**Test.** `faults.site_that_hands_over_ends_no_user_of_its_replacement` is marked.

**Tried.** On paper. The site cannot tell whether its copies are the last. The upper node should take a retired run's copies without recording that run.
