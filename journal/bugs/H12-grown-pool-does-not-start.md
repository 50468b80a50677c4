# H12: a pool in which a spare has joined does not start after a growth

**Status:** mended

**Found by** models that grew pools of 0.3.0 by the manual.

**How it showed.** Every node exited with 2: "it is for 4 servers and 1 sites".

**Cause.** `joined.json` is a map, and a map opened only at its own size.

**Fix.** A map for fewer servers or sites opens as it is.

**Test.** `faults.grown_pool_starts_after_a_spare_has_joined`.

**Cost.** None.
