# H22: a spare behind a small MTU is never probed, and a mistyped address stays

**Status:** mended

**Found by** a model that grew a pool of 0.3.0 on separate namespaces.

**How it showed.** No node named the narrow path to a server or site that had joined. After `pool add` with a wrong address, every later `add` was refused with "a node keeps its address", even after `remove --force`.

**Cause.** The probes' peers were the nodes that had an address at the start. `Roster::join` and `Routes::join` took an address once.

**Fix.** Spares are probed too. A spare that has been removed may be added with another address, which running nodes follow.

**Test.** `faults.spare_server_joins_behind_a_small_mtu`, `spare_site_joins_behind_a_small_mtu` and `spares_mistyped_address_is_corrected`.

**Cost.** A round of all paths takes longer by the number of spares.
