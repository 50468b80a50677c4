# H762: some faults of a server go unseen

**Status:** mended

**Found by** a model that read the journal.

**How it showed.** Health checks missed one stuck shard of several. In simulation, sites stayed with a server that lost packets only to other servers, stalled in an overload, or stalled in step with its echoes (H301).

**Cause.** Health read the whole node's last act. A site judged a server only by its own pings and results, and in an overload only by lost pings.

**Fix.** Every core counts the parts that have begun no round for 50 ms, in `stuck_parts`. `/healthz` fails when there has been one for 10 s. A server also [examines itself](../sick-servers.md#what-only-the-server-knows), and tells its sites.

**Tests.** `ops.Health.AServerWithOneStuckPartIsUnhealthy`, `live.RuntimeTest.AnotherCoreTellsOfAPartThatIsStuck`, and in `verdicts.SickServer`: `ThatLosesPacketsOnlyToOtherServersIsNamed`, `ThatStallsInAnOverloadIsNamedWithin50Ms` and `ThatStallsInStepWithTheEchoesIsNamedByAllThatItServes`.
`ru.Exam.NamesAServerThatLosesAnEighthOfItsLargePacketsWithin400Ms` gives H295's live test the bound in time that it had lost.

**Cost.** Four bytes in each heartbeat.
