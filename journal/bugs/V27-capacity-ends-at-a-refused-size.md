# V27: `capacity` gives no answer once a larger size is no valid scenario

**Status:** mended

**Found by** a model that tested the operator's tools.

**How it showed.** Under `pool.policy: dedicated`, 6 sites held. The next size had more sites than cores, and the search ended with exit 2.

**Cause.** The search took the refusal of a size that it had chosen itself for bad input.

**Fix.** Such a size fails, and its line gives the cause.

**Test.** `faults.capacity_where_more_sites_are_no_valid_scenario`.

**Cost.** None.
