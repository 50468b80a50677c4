# O2: the units and the package do not work as documented

**Status:** mended

**Found by** a model that set 0.3.0 up by its manual.

**How it showed.** The switch's unit exited with 2 for a folder of keys that its host is not given. A `--spool` in the shared `OPTIONS` stopped an upper node. The .deb created no user, applied no sysctl, and lacked DPDK's packages. AF_PACKET needs `CAP_NET_ADMIN` too.

**Cause.** The units share `--keys` and one variable, and the package had no install script.

**Fix.** The switch needs no keys. Every node takes `--spool`, and an upper node keeps its cursors there. The package has an install script, and recommends `libdpdk-dev` if it was built with it. The units and the manual name both capabilities.

**Test.** `faults.switchs_unit_needs_no_key` and `servers_spool_option_leaves_an_upper_node_alone`. The install script has no test, and the units have not run under systemd.

**Cost.** The upper node's unit has `ProtectSystem=full`, where it had `strict`.
