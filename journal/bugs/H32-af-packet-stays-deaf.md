# H32: a node on AF_PACKET stays deaf once its interface is made anew

**Status:** mended

**Found by** a model that tested the library before this release, on a Linux bridge.

**How it showed.** An upper node delivered nothing more, and did not exit.

**Cause.** The driver's sockets stay bound to the old interface's index.

**Fix.** Within a second the node stops with status 3, so that its unit starts it again.

**Test.** `faults.node_on_af_packet_exits_when_its_interface_is_made_anew`.

**Cost.** A restart. A program on the library gets an exception, and must itself be restarted.
