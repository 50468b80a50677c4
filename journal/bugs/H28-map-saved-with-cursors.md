# H28: an application that commits the map's record only with its next cursor gets nothing

**Status:** open

**Found by** a model, with programs of its own on the installed library (`map_saved_with_cursors`).

**How it showed.** No block came, and no log said why.

**Cause.** No site is welcomed until the record is synced, and the header did not say so.

**Fix.** The header and the manual now ask for a prompt sync. Still open: nothing logs a record that waits.

**Test.** None.

**Cost.** None.
