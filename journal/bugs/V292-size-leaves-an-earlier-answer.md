# V292: `size` leaves another network's answer in its folder

**Status:** mended

**Found by** a model that tested what it had not written.

**How it showed.** A search with changed settings was stopped. Its folder had its `best-so-far.json`, beside the `size.json`, `size.html` and `sized.yaml` of the search before.

**Cause.** Those were only written over at the end, and not at all if no size was found.

**Fix.** They are removed at the start, but for one that is the scenario itself.

**Test.** `faults.size_that_finds_none_leaves_no_earlier_answer`.
