# O710: an upper node with no site never got ready

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** `/readyz` of a node that `apply` had added said for ever that it waited for the time.

**Cause.** Unless it shared its storage, it asked only its own sites.

**Fix.** One that has none asks the others.

**Test.** `faults.upper_node_that_has_no_site_yet_gets_ready`.

**Tried.** After a power cut of the whole pool, no node has the time until a site runs. An upper node delivers meanwhile, and is rightly not ready.
