# T7: a long `pool.silence_us` with a short deadline makes an idle pool late

**Status:** mended

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** With a silence of 2,000 us and a deadline of 900, 87% of admitted slots were on time.

**Cause.** A copy that was ready early waited for company until the next heartbeat, which is half the silence, whatever its deadline (`server/storage/store.cpp`).

**Fix.** It leaves by the earlier of the heartbeat and its slot's finish target.

**Test.** `cases.sim-server-long-silence`.

**Cost.** At most one more datagram to a partner in a slot.
