# V60: `check` says that an upgrade delivered blocks twice

**Status:** mended

**Found by** a model that upgraded a loaded pool from 0.6.0 in nine ways.

**How it showed.** In three of six upgrades without a drain, `check` broke promises 1 and 3 with two or three blocks "delivered twice". The application had not synced them, and had gone back, so it had each once.

**Cause.** 0.6.0 recorded a `rewind` for each place at such a start. The new release records a digest of its ledger, and the earlier history has no ledger to match it with.

**Fix.** A life that finds a ledger as the import left it records its cursors as 0.6.0 did.

**Test.** `application.ReleasedCursors.AreRecordedSo…`. Three upgrades from the real 0.6.0 were played again, and `check` kept promises 1 to 3.

**Cost.** One record a place, once.
