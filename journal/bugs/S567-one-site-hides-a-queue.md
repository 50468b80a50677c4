# S567: one site can hide a queue on the link from its owner

**Status:** open

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** In a unit test, two of a server's three sites reported a queue of 1 ms, and it refused nothing. It matters only while the link is slower than stated. A server's only site can also invent a queue, which lowers the share of that server.

**Cause.** `LinkGovernor` goes by the quickest round trip of each slot, and sites report half of each.

**What a fix needs.** A median over sites, across a server's shards, and the same for the bytes that the link delivered. It was not built. The quickest trip is what keeps one stalled site from braking all, and each of the governor's constants rests on it.

**Test.** `server.LinkQueue.IsNotHiddenByOneSiteThatDeniesIt`, which is marked.
