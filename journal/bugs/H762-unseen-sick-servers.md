# H762: some faults of a server go unseen

**Status:** open

**Found by** a model that read the journal.

**How it showed.** By reading. Health checks miss one stuck shard of several. Sites miss loss between servers, a server that stalls in an overload, and some stalls in step with their echoes (H301).

**Cause.** Health reads the whole node's last act. A site judges a server only by its own pings and results, and in an overload only by lost pings.

**Tried.** Nothing since [the design](../sick-servers.md).

**Test.** `verdicts.SickServer.ThatLosesPacketsOnlyToOtherServersIsNamed` shows the loss between servers.
