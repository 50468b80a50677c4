# S1: with its old keys, a pool takes a replay of an earlier pool's data

**Status:** mended

**Found by** a model that played an operator's slips on 0.3.0.

**How it showed.** A site aired about 250 slots of the earlier pool, and an upper node delivered about 800 of its blocks.

**Cause.** Nothing in a key or a datagram said which pool it was of.

**Fix.** A node that is started by hand derives its keys from those in the files and `epoch_ns`. The files are as before. The fingerprint alone would not do, since the filter of replays comes before it. The sealing script that found it was changed to derive the same way.

**Test.** `operate.ByHandTest.APoolWithTheSameKeyFilesAndAnotherEpochIsNotHeardAndIsNamed`.

**Cost.** Tools that seal datagrams must derive the key as `journal/fronthaul-conformance.md` says.
