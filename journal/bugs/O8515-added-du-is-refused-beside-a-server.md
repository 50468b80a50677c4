# O8515: a DU that is added on a server's host never starts

**Status:** mended

**Found by** a model that tested pools of DUs on 0.8.0.

**How it showed.** Hosts shared a folder, and a second DU was added beside server-0 with `pool add`. Each start threw, since its host can write the map.

**Cause.** A DU on a server's host may do that. The check looked for that host only in `network.yaml`, and not among the nodes that have joined since.

**Fix.** It also reads the addresses that the folder has saved.

**Test.** `api.Confinement.CountsTheHostThatADuHasJoinedOn`.

**Cost.** None.

**What is left,** by reading. A DU whose neighbouring server has been removed is not checked.
