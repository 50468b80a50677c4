# O2: the units and the package do not work as documented

**Status:** open

**Found by** a model that set 0.3.0 up by its manual.

**How it showed.** The switch's unit exited with 2 for a folder of keys that its host is not given. A `--spool` in the shared `OPTIONS` stopped an upper node. The .deb creates no user, applies no sysctl, and lacks DPDK's packages. AF_PACKET needs `CAP_NET_ADMIN` too.

**Cause.** The units in `deploy/systemd` share `--keys` and one variable, and `cmake/Package.cmake` has no install script.

**Fix.** None yet. Suggested: no `--keys` for the switch, a variable for each kind of node, and an install script.

**Test.** `faults.switchs_unit_needs_no_key` and `servers_spool_option_leaves_an_upper_node_alone`. The package and the capability have no test: they need an install as root, and a second user.
