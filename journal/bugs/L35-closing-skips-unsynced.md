# L35: the servers close a view without looking at unsynced blocks

**Status:** mended

**Found by** a model, on real processes (`closing_skips_unsynced`).

**How it showed.** 49 to 77 blocks were lost while a running server held them.

**Cause.** The sweep began at the cursor, and not at what was synced. A Welcome closed the view with its first page.

**Fix.** It begins at what is synced, waits for users that are set aside, and a Welcome closes with its last page.

**Test.** `custody.Views.TheServersCloseNoViewOverABlockThatIsUnsyncedAndHasOneCopy`.

**Cost.** None.
