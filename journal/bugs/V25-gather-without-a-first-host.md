# V25: `check` names a loss when a moved node's first host is left out of `gather`

**Status:** mended

**Found by** a model that tested the operator's tools in 0.4.0.

**How it showed.** An upper node was moved to another host, and only the new host's folder was gathered. `check` said that 762 acknowledged blocks were not delivered. A moved server or site gave such false breaches too.

**Cause.** A new host's history starts afresh, so it shows no hole, and `gather` asked only for some history of each node.

**Fix.** A life that any node heard must be in the history, or `gather` is exit 2. A process that raised its life in place counts under its first number.

**Test.** `faults.moved_node_needs_the_folder_of_its_first_host`.

**Cost.** A run cannot be checked if a life lost power before any of its history was on disk. Nodes remember two lives of each other, so a missing host goes unnoticed if its node has since started twice and no peer has facts from before that.
