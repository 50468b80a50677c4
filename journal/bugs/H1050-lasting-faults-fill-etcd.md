# H1050: a fault that lasted wrote to the store without end

**Status:** mended

**Found by** a model that read what was left of [H800](H800-idle-pool-fills-etcd.md), and then the upper node's other writes.

**How it showed.** By reading. A node that missed a server and an upper node took a turn every 30 s. One that failed with a site that nobody served asked for it and gave it back every 2 s. A default etcd keeps each revision.

**Cause.** Both pauses had a fixed bound.

**Fix.** They grow with the age of the fault: to an eighth of it between turns, and a 32nd between tries. That is about 110 turns and under 500 tries in a year. The side that has lost its sites waits half as long again as the holder does.

**Test.** `upper.Attendance.TurnsGrowRareInALongSplitAndStillKeepTheOtherSideOff` and `upper.Refusal.TriesGrowRareWhileAFailureLasts`.

**Cost.** If the larger half's node dies in a long split, its sites wait for up to a fifth of the split's age. Storage that heals after an hour is tried within two minutes. A restart of the node ends either wait, and an `adopt` or a change of the map ends the second.

**Writes that still repeat.** Each start of an upper node or a site takes a turn, so a node that crashes in a loop keeps writing ([H1422](H1422-crash-loop-writes-turns.md)). The manual advises auto-compaction.

**Rejected on paper.** The side without sites could ask through the store, and the holder answer. A dead node would then cause no write, but a true split would cause two every 30 s.

**A wrong first version.** A fault's age included the healthy time between two errors, so passing errors led to ever longer pauses. A model that tested the fix found that. Healthy time is now taken off (`upper.Refusal.PassingErrorsLeadToNoLongPause`).
