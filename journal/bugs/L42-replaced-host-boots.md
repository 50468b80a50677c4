# L42: a replaced host that boots again takes the place back

**Status:** mended, but for [L60](L60-replaced-upper-and-an-unaware-server.md) and [L61](L61-lineage-never-saved.md)

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** About 470 blocks went to the old application, and were a gap for the replacement's. The replacement stopped with exit 4.

**Cause.** A new start at the node's address is, to the pool, one more replacement.

**Fix.** [Lineages](../lineages.md). The old folder's is the lower, whatever its life, so it exits with 4 and stops nobody. Servers remember that through a power cut. An upper node reads nothing until a server has recognised it.

**Test.** `faults.replaced_host_boots_and_starts_its_node`, `tests/faults/test_lineages.py`, and `incarnations.EveryKind/Lineage.*`.

**Cost.** To move a node back to a folder that it has left, the operator removes one file.

**Tried.** On paper: refusing an upper node whose cursors are older than the servers' confirmations. That is also what an application that was restored from a backup looks like, and it must be served.
Without the wait for recognition, the old upper node took one block in a play in which it booted before the servers.
