# H35: one start of an upper node with too large a size keeps it from starting with the right one

**Status:** mended

**Found by** a model that retested the fixes of spools, state files and growth on the real programs.

**How it showed.** After one start with `carrier.users: 40` for 4, each right start exited 2 with "Put the scenario back".

**Cause.** A larger part in the state was taken for growth, and a smaller one was refused.

**Fix.** An upper node whose part has any other size starts from the application's synced cursors. A site's is still refused, since it may hold last copies.

**Test.** `faults.upper_node_starts_once_with_a_mistyped_size` and `faults.application_starts_once_with_a_mistyped_size`.

**Cost.** For an upper node such a start is as a reboot. It also spoils the history: see O17.
