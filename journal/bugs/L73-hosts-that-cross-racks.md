# L73: where hosts cross racks, the proof takes two holders for one domain

**Status:** mended

**Found by** a model that checked its own record against the promises, on real processes.

**How it showed.** Six servers were on three hosts, with `pool.domains: 2`. One host and one more server were down while the upper node and the sites rebooted. Users were ended at once, and 58 to 135 acknowledged blocks in intact spools were dropped with no alarm, in 6 plays of 6.

**Cause.** Two servers are apart if they share neither rack nor host, and that is not transitive. The proof compared each silent server only with the first.

**Fix.** No two of some servers are apart just if all share a rack or all share a host, and `protocol/spread.h` tests that. The search's verdict had the same mistake. Joining and a new server's wait also compare with a first witness, but there it only makes them wait longer.

**Test.** `faults.hosts_cross_racks_and_both_holders_are_silent`. Without the fix it failed 2 plays of 3.

**Cost.** None.
