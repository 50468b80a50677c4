# T13: a shard that starts to lag suspects its live partners

**Status:** mended

**Found by** a model, when two more bytes in a message failed `sim.Heartbeats.AShardThatIsFloodedDoesNotHoldThemUp`.

**How it showed.** That test's flood gave a wrong suspicion on 10 of 14 seeds (simulated). It allows each server one.

**Cause.** On a server of up to four shards, a partner's batches stand in for its heartbeats. The judge waited only 66 us for a shard that had not read them. And once it had asked for real heartbeats, it expected them at once.

**Fix.** After those 66 us it asks for real heartbeats, and judges by them only once the partner has had a silence to send one (`server/liveness/heartbeats.cpp`). None of 30 seeds has a suspicion.

**Test.** The same, now on ten seeds, with three suspicions allowed in all. 0.4.0 has 11 on them.

**Cost.** If a partner dies just as a shard of such a server stalls, the takeover starts up to 200 us later.

**Tried.** Real heartbeats always also gave none, but refused 0.05% at 100 sites on twelve cores, against none. Asking for them with no wait cost a deep overload 4% of its uplink.
