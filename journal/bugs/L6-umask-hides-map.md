# L6: a strict umask leaves a map that no node can read

**Status:** mended

**Found by** a model, on real processes (`umask_hides_map`).

**How it showed.** After `pool add` as root no node could read the map, and about 1,000 blocks were lost.

**Cause.** The new file took the caller's umask.

**Fix.** It is always 0644. It holds no secret.

**Test.** `faults.map_command_is_given_under_a_strict_umask`.

**Cost.** None.
