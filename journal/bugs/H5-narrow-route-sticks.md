# H5: a route that is narrow for a second takes a site out for ten minutes

**Status:** open

**Found by** two models, which tested the wire and reviewed the code of 0.3.0.

**How it showed.** After 3 s with an MTU of 1500 on its route, a site had 12 ACKs in place of 1,134 until 600 s had passed. The upper node then exited with 2 at every start.

**Cause.** `live/socket.cpp` sets `IP_PMTUDISC_DO`, so one ICMP message makes the kernel refuse full datagrams to that host. `live/network_check.cpp` and `live/routes.cpp` read that learnt value as the host's own MTU.

**Fix.** None yet. Suggested: `IP_PMTUDISC_PROBE`, and check the interface's MTU. A narrow path to one peer is a log line and `narrow_paths`.

**Test.** `faults.site_is_served_after_a_narrow_route` and `office_restarts_after_a_narrow_route`.
