# T7: a long `pool.silence_us` with a short deadline makes an idle pool late

**Status:** open

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** With a silence of 2,000 us and a deadline of 900, 87% of admitted slots were on time.

**Cause.** A copy that is ready early waits for a heartbeat, which is half the silence, whatever its deadline (`server/storage/store.cpp`).

**Fix.** None yet. Suggested: send it by the earlier of the heartbeat and its finish target.

**Test.** `cases.sim-server-long-silence`.
