# H92: a pool of two servers leaves a site unserved after a replaced server has come back

**Status:** mended

**Found by** the search (`--kinds ledger`), in 3 of about 76,000 schedules.

**How it showed.** A site had no block acknowledged for 1.5 s after the last fault (simulated). In each schedule the pool has two servers, and one is replaced and then has the address again.

In one more, an acknowledged block waited behind one that the unserved site could not resend.

**Cause.** Printing each site's view of the servers showed two causes.

1. The retired server's shards drain one by one. One shard's site did not name it for a few milliseconds, so that shard left and went deaf. Another's site came back, having no other server, so the host never left. It stayed half gone for ever.
2. One shard had heard the replacement's higher life, so the whole host took the old server for dead. But only that shard could have told it so, and it got only heartbeats, whose reader had never heard the replacement.

**Fix.** A shard that has left comes back while any other still serves. The heartbeats' reader takes the newest start from the host, and so corrects the old one. The host also tells two starts with one life apart.

**Test.** `tests/search/fixed/unserved-*.yaml`.
