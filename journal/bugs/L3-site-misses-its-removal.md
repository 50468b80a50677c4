# L3: a drained site that misses its removal goes on with ended users

**Status:** mended

**Found by** a model, on real processes (`site_misses_its_removal`).

**How it showed.** About 2,400 acknowledged blocks were lost in silence.

**Cause.** The site saw only `drained` and then `in`, and served at once.

**Fix.** A site that has left service joins again before it starts a block.

**Test.** `tests/faults/test_site_added_again.py`, and `model.joining_holds`.

**Cost.** As for L1.
