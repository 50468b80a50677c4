# L32: one host with two addresses counts as two failure domains

**Status:** mended

**Found by** a model that played an operator's slips on 0.3.0.

**How it showed.** The loss of that host and the sites' reboot lost 251 to 290 blocks.

**Cause.** Hosts were told apart by their addresses alone.

**Fix.** A server exits with 2 if a server that counts as apart from it has an address of its own host. Containers or virtual machines on one machine still look like hosts, and need `pool.domains`.

**Test.** `faults.two_servers_share_a_host_with_two_addresses`.

**Cost.** Such a pool does not start until its servers on one host have one address.
