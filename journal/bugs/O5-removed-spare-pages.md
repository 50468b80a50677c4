# O5: a removed spare pages as down

**Status:** mended

**Found by** a model, with Prometheus (`spare_pages`).

**How it showed.** `RanpoolNodeDown` fired for it.

**Cause.** Nodes listed only the addresses that they had started with.

**Fix.** They list those of the map too.

**Test.** `faults.removed_spare_is_not_expected_to_answer`.

**Cost.** None.
