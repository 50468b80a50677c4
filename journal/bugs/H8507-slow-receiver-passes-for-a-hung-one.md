# H8507: a slow receiver passes for a hung one, and its heir starts over

**Status:** mended

**Found by** a model that tested the limits of 0.8.0.

**How it showed.** With shared storage and a `Receiver` of 1 ms a record, a surge of 6 s had the site given up four times. No node held it for 23 s, and up to 22,000 records were taken again.

**Causes.** The log's thread played a whole batch before its next sync, and a batch had no bound. The node took any call that stayed unsynced for 3 s for a hang, even while earlier ones were being synced. And the heir replayed the same batch with no checkpoint on the way.

**Fix.** A batch is what the receiver takes in about 0.1 s. Any sync counts as progress. A shared log also makes a checkpoint after 0.25 s of the receiver's work, or ten times what the last checkpoint took, up to a second. That limit was added when a model that tested the fix brought the bug back with checkpoints of 0.5 s.

**Tests.** `durable.SlowReceiver.*` and `upper.Heirs.ASiteWhoseCallsAreSyncedSlowlyStays`, which all fail without the fix. In one play of the script that found it, the site was never given up.

**Cost.** The log's thread copies each record once more, and a sudden backlog takes a few more syncs, since a batch is at most four times the last. Neither was timed.

| Option | Why not |
| --- | --- |
| Go on syncing while the receiver lags | The log would grow without bound, and a checkpoint cannot drop records that are not yet taken |
| Count a call as synced only once the receiver has taken it | Every block would stay on the servers for the receiver's time too |
