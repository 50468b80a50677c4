# L60: a replaced upper node boots beside a server that missed the replacement

**Status:** open

**Found by** a model that retested [lineages](../lineages.md) on real processes. 0.4.0 shows it too. It is a part of L42.

**How it showed.** A server was down while the upper node was replaced. After a power cut, that server and the old upper host booted first. The old application got 33 blocks that the replacement's already had, in 3 plays of 3.

**Cause.** One server's recognition lets an upper node begin. It stops as soon as a server that knows is up.

**Fix.** None. Keep a replaced upper host from starting its node.

**Test.** `faults.replaced_host_boots_beside_a_server_that_missed_the_replacement`, marked as open.

**Tried.** Nothing yet. Waiting for more than half of the failure domains would mend it, but a pool of two must deliver with one dead (P17), so it needs a rule of its own.

**Next design** (not built, not modelled). `seek_recognition` in `upper/endpoint.cpp` would count failure domains, and begin once more than half have saved and recognised this lineage. The old node's majority and the replacement's then share a domain, which stops the old node unless it has lost its disk.
The cost is that an ordinary restart beside one domain of three delivers nothing until a second is up: it sees what the replaced node sees. In a pool of two, a replacement that began beside one domain and an old node that boots beside the other cannot know of each other, so the bug would stay there.
