# W14: after a growth `ranpool upper` reads its record of the map as cursors

**Status:** mended

**Found by** a model that grew a pool by the manual, before this release.

**How it showed.** Users that had ended got a gap and a second end, and `check` passed that.

**Cause.** The cursor file's layout depends on the pool's size, and the file did not say which. `check` let any life that began without state reopen any user.

**Fix.** Each size has a file of its own, and the others are read by their layouts: see L16. `check` reports a user that comes back set aside after it had ended in its place.

**Test.** `custody.SavedCursors.OutliveGrowthAndAWrongCount`, and `check.Ends.ARebootDoesNotBringBackAUserThatEndedInItsPlace`.

**Cost.** None.
