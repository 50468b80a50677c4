# L841: a second host of a server can hide a loss

**Status:** mended

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md), and then by the search, at `ledger` seeds 81016052 and 81085376.

**How it showed.** In simulation, a server's old host gets its address back for 60 ms while the upper node is down. It is destroyed, and so are the site's memory and the other holder's. The new host comes back in the same boot, and nothing pages. Two plays on real processes both paged.

**Cause.** By reading, a site takes ACKs from a boot that no ledger has recorded, and the other host then passes for its witness. That host took a new life only once it had heard nobody for 100 ms.

**Fix.** [Each start of a server is recorded](../recorded-starts.md) before an ACK rests on it, by the ledger or by the store. Either makes every other host of that server take a new life, so that it is no witness. What a replaced upper node records is left to [W415](W415-replaced-nodes-that-cannot-learn-it.md).

**Tried.** A server that knows its folder to be retired acknowledged nothing. Seed 81016052 still lost its blocks, and three other schedules left a site without uplink, so that was undone.

**Test.** `search.Search.ALossPagesThoughAServersOtherHostHeldTheBlocks`.

**Cost.** A server serves one sync or one write later after each start.
