# H28: an application that commits the map's record only with its next cursor gets nothing

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`map_saved_with_cursors`).

**How it showed.** No block came, and no log said why.

**Cause.** No site is welcomed until the record is synced, and the header did not say so.

**Fix.** The header and the manual now ask for a prompt sync. The upper node logs an error once a record has waited for 0.1 s of air time.

**Test.** `faults.application_does_not_sync_the_first_record_of_the_map`.

**Cost.** None.
