# V293: a site or an upper node that hears no server says that it is ready

**Status:** mended

**Found by** a model that tested what it had not written.

**How it showed.** With every server dead or cut off, nothing was acknowledged or delivered, and `/readyz` answered `ok`, also at a site that had just started.

**Cause.** It asked only that some node is heard, and a site and its upper node hear each other.

**Fix.** They must also have heard a server within 3 s. W8303 mends the server that hears others and that nobody hears.

**Test.** `faults.site_and_upper_node_are_not_ready_without_a_server`.
