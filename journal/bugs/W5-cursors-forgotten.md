# W5: `ranpool upper` delivers blocks twice after `pool.uppers` is changed, or after a failed read

**Status:** mended

**Found by** models that grew a pool and failed a disk under 0.3.0.

**How it showed.** Blocks that were long synced came again from the spools.

**Cause.** A failed read looked like no file, and so did a file that was named for another count of upper nodes.

**Fix.** A failed read or sync, or a disk that is away, ends the start. So does a file of another count. A new upper node has no file to find, so the folder notes the count that its pool began with, in `first-uppers`.

**Test.** `faults.cursors_cannot_be_read_at_one_start` and `count_of_upper_nodes_is_changed`; `custody.SavedCursors.ThatCannotBeReadAreNotTakenForNone`; `operate.Guards.AnUpperNodeThatHasNoCursorsYetIsNotAddedToAPool`.

The original script of a changed `pool.uppers` stops at that refusal.

**Cost.** With the rig's upper nodes, another `pool.uppers` takes a new pool. An application of your own must move its cursors itself.

**Tried.** Refusing only by the cursor file. The added upper node still delivered 544 of 3,322 blocks again.
