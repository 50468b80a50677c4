# H5: a route that is narrow for a second takes a site out for ten minutes

**Status:** mended

**Found by** two models, which tested the wire and reviewed the code of 0.3.0.

**How it showed.** After 3 s with an MTU of 1500 on its route, a site had 12 ACKs in place of 1,134 until 600 s had passed. The upper node then exited with 2 at every start.

**Cause.** `live/socket.cpp` sets `IP_PMTUDISC_DO`, so one ICMP message makes the kernel refuse full datagrams to that host. `live/network_check.cpp` and `live/routes.cpp` read that learnt value as the host's own MTU.

**Fix.** Sockets use `IP_PMTUDISC_PROBE`, which still forbids fragments and goes by the interface's MTU. So does the check at the start. A narrow path is a log line and `narrow_paths`.

**Test.** `faults.site_is_served_after_a_narrow_route` and `office_restarts_after_a_narrow_route`.

**Cost.** A route that is configured with a small `mtu` on a wide interface is no longer refused at the start.
