# W655: on a shared folder, a replaced node that was reconnected never stopped

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** Two processes were that server or site, for the 37 s that were watched. No block was lost.

**Cause.** A node is retired by its folder's id, and both had read the same `NODE.id`.

**Fix.** A start that has heard its peers writes its life into `NODE.life`. A running node that finds a later one there hands over and exits with 4. A new id for each address was not tried, since a container that moves with its disk would then retire that disk.

**Test.** `faults.replaced_site_is_reconnected_on_a_shared_folder` and `faults.replaced_server_is_reconnected_on_a_shared_folder`.
