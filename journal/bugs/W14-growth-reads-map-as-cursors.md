# W14: after a growth `ranpool upper` reads its record of the map as cursors

**Status:** open

**Found by** a model that grew a pool by the manual, before this release.

**How it showed.** Users that had ended got a gap and a second end, and `check` passed that.

**Cause.** The cursor file's layout depends on the pool's size, and the file did not say which. `check` lets any life that began without state reopen any user.

**Fix.** Each size has a file of its own, and the others are read by their layouts: see L16. **Open:** `check` still accepts a user that is reopened long after its end was synced.

**Test.** `custody.SavedCursors.OutliveGrowthAndAWrongCount`.

**Cost.** None.
