# L32: one host with two addresses counts as two failure domains

**Status:** open for containers and virtual machines, and otherwise mended

**Found by** a model that played an operator's slips on 0.3.0.

**How it showed.** The loss of that host and the sites' reboot lost 251 to 290 blocks.

**Cause.** Hosts were told apart by their addresses alone.

**Fix.** A server exits with 2 if a server that counts as apart from it has an address of its own host. Containers or virtual machines on one machine still look like hosts, and need `pool.domains`.

**Test.** `faults.two_servers_share_a_host_with_two_addresses`.

**Cost.** Such a pool does not start until its servers on one host have one address.

**Why containers stay open.** A model weighed these for containers on one kernel, by reading, and built none.

| Option | Why not |
| --- | --- |
| Servers exchange the kernel's boot id, and refuse a partner with the same | It does tell containers, but no virtual machines. Every host of the fault tests is such a container, and so is every trial of a pool in containers on one machine, which 0.8.0 serves. All would stop, unless a new setting allowed them |
| They only prefer a partner with another boot id | Failure domains are settings that all nodes share. A site picks its pair by them, and an upper node rules a loss out by them, with servers that are down and can tell no boot id. A container may also come back on another kernel. So the domains would have to be kept in the store, for each start |
| They log a warning | It mends nothing |

One such crash loses no block by itself, since the site has the third copy. `faults.two_servers_on_one_kernel_are_no_two_domains` shows the bug.
