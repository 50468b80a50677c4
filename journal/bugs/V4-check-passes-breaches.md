# V4: `check` passes breaches

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0, and one that read the checker.

**How it showed.** 1 ms of loss excused 3,102 slots that were late 0.4 s afterwards. A partition that nobody played excused a stall. A surge that is half rig-late reads as kept, and a copy that has been dead for under 50 ms counts.

**Cause.** `rig/check/excuses.cpp` puts all loss into one allowance, and believes events that only the switch emulator plays. `rig/report/figures.cpp` limits rig-late slots only over the whole run. `rig/check/uplink_check.cpp` allows 50 ms to notice a death.

**Fix.** Each lossy event has its own allowance, from its own length, which only slots in its window can spend. `configure --no-switch` refuses events that only the emulator plays, and `gather` drops them if no emulator ran. The limit of 1% rig-late holds in each surge. A dead server's copy counts for as long as the settings need to notice the death: 10 ms by default, as in the second checker.

**Test.** `faults.brief_loss_does_not_excuse_a_later_stall` and `partition_that_nobody_played_excuses_nothing`; `check.Verdict.ASurgeThatIsHalfRigLateIsNotKept` and `ACopyOnAServerThatDiedFortyMillisecondsAgoDoesNotCount`.

**Cost.** A live run whose rig stalls in a short surge now exits with 1.
