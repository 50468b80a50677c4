# V307: `check` counts a user as given up by an order that was taken back

**Status:** mended

**Found by** `ranpool search`, on seed 35000734.

**How it showed.** The search said "gave up a site that had not gone", and the report had one user given up. That user was served to the end of the run.

**Cause.** The pool was right. An upper node with a full disk chose generation 1 for a site, and could not tell the site, since it never synced that. The site restarted, so the generation was orphaned. The upper node then rebooted without those entries, and gave generation 1 to the new run. The checker took the `end` back with the rest, but not the orphaning. It would also have let that user's blocks come in doubt.

**Fix.** When a life finds its ledger, a user that has neither ended nor sent a block is an orphan no more. A life that finds a real orphan records it again.

**Test.** `tests/search/fixed/unsynced-generation-is-given-again.yaml`. The first fix also took back orphanings that came later, since the records of several upper nodes are not read in order of time. `orphaned-after-a-move.yaml` there covers that.

**Wrong guess.** That the fix of [L306](L306-clone-unknown-to-the-ledger.md), made an hour earlier, had caused it.
