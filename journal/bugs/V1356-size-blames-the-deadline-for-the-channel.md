# V1356: `size` blames the deadline for failed first tries

**Status:** mended

**Found by** a model that tried the fixes of V1350 and V1351.

**How it showed.** No size held, since 35% of first tries failed. The answer said that the worst run holds with a longer deadline.

**Cause.** It asked only whether the changed run was within the limits on refusals and blank slots. The unchanged run was too.

**Fix.** It looks for no other limit if the runs failed for what no size can change.

**Test.** `faults.size_does_not_blame_the_deadline_for_failed_first_tries`.
