# L61: a replaced host that never saved its lineage takes the place back

**Status:** open

**Found by** a model that retested [lineages](../lineages.md) on real processes. It is a part of L42.

**How it showed.** An upper node's disk was full from its first start. It was replaced, and its host booted again. The old application got 740 blocks and 8 gaps.

**Cause.** With no file, a start is a new lineage, as a replacement's is. A node must start on a full disk (P97).

**Fix.** None. The node logs an error for as long as it cannot save.

**Test.** `faults.replaced_host_that_could_not_save_its_lineage_boots`, marked as open.

**Tried.** Nothing yet. Peers could remember a name that needs no write, made of the host and the folder.

**Next design** (not built, not modelled). A node that finds no lineage file sends that name with its answer. Peers save it beside the lineage, and stop a start whose name belongs to a lineage that was replaced. A host that is installed anew must get another name, or it would be stopped by mistake.
