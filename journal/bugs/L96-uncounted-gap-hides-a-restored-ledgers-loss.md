# L96: a gap that was counted as no loss hid what a restored ledger had lost

**Status:** mended

**Found by** the search (`--kinds ledger`), before any release had the ledger, in 1 of about 34,000 schedules.

**How it showed.** An application was restored, and its site and the two servers that had freed its last blocks were replaced and came back for a while. Three acknowledged blocks were gone and nothing paged (simulated).

**Cause.** The numbers were named as a gap while nobody could say that they had been acknowledged, so they were not counted as lost. When the old servers then told of having freed them, lying in a gap was taken for having been counted.

**Fix.** Only a gap that a mark had passed accounts for a freed copy. Any other shows that the ledger is behind.

**Test.** `tests/search/fixed/freed-blocks-lie-in-an-uncounted-gap.yaml`.
