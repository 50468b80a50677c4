# V34: `check` names false breaches when a site's host dies and does not come back

**Status:** mended

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A site lost power for good, and all folders were gathered. `check` broke `one_outcome` or `two_copies` in 6 plays of 8.

**Cause.** A site's unrecorded moments were allowed for only if it started again. And `gather` took the run to have drained by the dead site's last facts, which are up to a second old or missing, so a hold of an attempt in flight was of "a block that no device sent".

**Fix.** The first is [V30](V30-gather-of-an-older-copy.md)'s: a verdict that depends on those moments is exit 2. For the second, a run has drained only if each site's last facts were written after it had stopped.

**Test.** `GatherTest.ASiteThatDiedForGoodHasNotDrainedWhateverItsLastFactsSay` and `OlderCopy.FromASitesLastMomentsGetsNoVerdict`.

**Cost.** Such a run often has no verdict. As in any run that did not drain, a hold with no recorded attempt is not reported. If the site was neither removed nor started again, users that the records show unfinished are stuck, and a block that was acknowledged and waits for its mark is not delivered. Both are still exit 1.
