# L9: the application's defaults lose data

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`unsynced_left_alone`, `default_gap_frees_unsynced`, `known-taken-for-new`).

**How it showed.** An application that wrote in batches and left `unsynced` alone lost 161 to 180 acknowledged blocks in one crash. One that left `gap` alone heard of no loss, and lost 64 blocks, since the pool counted calls that it did not. A block in doubt came as an ordinary one.

**Cause.** `upper::Application` had defaults for calls that only the application can get right.

**Fix.** `gap`, `deliver_in_doubt`, `unsynced`, `most_aside`, `set_aside`, `cursors_aside`, `save_map` and `synced_map` are required. A site is no longer taken to be new after a silence: see [views](../views.md).

**Test.** `fapi.Application.CannotLeaveOutACallThatKeepsDataOrTellsOfALoss`. The programs that found it were given the new calls.

**Cost.** A program for 0.3.0 does not compile until it has these calls.

**Tried.** An exception from `run_upper` for an application with no `gap`. It told of the loss late, and left the miscount, so it was deleted.
