# W1901: a site called `#12` with a note of two lines is dropped

**Status:** mended

**Found by** a model that tested the operator's tools on c8eddc58.

**How it showed.** If the note's second line began with `#` too, the site was left out in silence. Otherwise the refusal named another cause.

**Cause.** A line that began with `#` and ended inside quotes was taken for a comment.

**Fix.** Such a line may be either, so it is refused. With a space after the `#` it is still a comment.

**Test.** `inventory.Cells.TotalsAreNoSitesAndNoSiteIsDroppedOrMerged`. With the fix undone, it failed, since the sheet was accepted with one of its two sites.

**Cost.** A comment with no space after its `#`, in which a value opens a quote and leaves it open, is refused.
