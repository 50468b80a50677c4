# V4: `check` passes breaches

**Status:** open

**Found by** a model that tested the tools' verdicts and input in 0.3.0, and one that read the checker.

**How it showed.** 1 ms of loss excused 3,102 slots that were late 0.4 s afterwards. A partition that nobody played excused a stall. A surge that is half rig-late reads as kept, and a copy that has been dead for under 50 ms counts.

**Cause.** `rig/check/excuses.cpp` puts all loss into one allowance, and believes events that only the switch emulator plays. `rig/report/figures.cpp` limits rig-late slots only over the whole run. `rig/check/uplink_check.cpp` allows 50 ms to notice a death.

**Fix.** None yet. Suggested: an allowance for each event in its own window; refuse or drop events that nobody plays; limit rig-late slots in each surge.

**Test.** `faults.brief_loss_does_not_excuse_a_later_stall` and `partition_that_nobody_played_excuses_nothing`; `check.Verdict.ASurgeThatIsHalfRigLateIsNotKept` and `ACopyOnAServerThatDiedFortyMillisecondsAgoDoesNotCount`.
