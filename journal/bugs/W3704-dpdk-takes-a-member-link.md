# W3704: a node takes one member link of a fail-safe device, and refuses a bond

**Status:** mended

**Found by** a model that started a site on two veth links.

**How it showed.** Under the fail-safe driver the node silently used the first link alone. With a bond it said that DPDK had found three devices.

**Cause.** It counted the ports that have no owner, and then took the first port of any kind. A bond does not own its members, and marks them only when it is configured.

**Fix.** The node takes the one port that has no owner and is in no bond. If there is exactly one bond it starts that, and refuses afterwards if another device is left over.

**Test.** `namespaces.DpdkOverTwoLinks` plays a pool through a server's crash, with one site under each driver.
