# H22: a spare behind a small MTU is never probed, and a mistyped address stays

**Status:** open

**Found by** a model that grew a pool of 0.3.0 on separate namespaces.

**How it showed.** No node named the narrow path to a server or site that had joined. After `pool add` with a wrong address, every later `add` was refused with "a node keeps its address", even after `remove --force`.

**Cause.** Only a pool's first members are probed, and the map never forgets an address. Neither was traced to its line.

**Fix.** None yet.

**Test.** `faults.spare_server_joins_behind_a_small_mtu`, `spare_site_joins_behind_a_small_mtu` and `spares_mistyped_address_is_corrected`.
