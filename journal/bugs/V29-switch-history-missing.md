# V29: `check` can pass a late run whose `history/switch` is missing

**Status:** mended

**Found by** a model that retested the fix of V20, on simulated runs.

**How it showed.** A 5 ms stall beside 3% loss is exit 1. With `history/switch` deleted it is exit 0, on 3 seeds of 3. A missing history of any other node is exit 2.

**Cause.** Loss that the switch did not record gets a budget, as in folders of 0.4.0 and after `gather --event`. `run.json` names every history of the run, but `check` compared only those that it found.

**Fix.** A file that `run.json` names and the folder lacks is exit 2. `gather` had the same mistake, and now refuses a switch's facts without its history. Folders up to 0.3.0 name no files, and open as before.

**Test.** `faults.stall_is_not_excused_once_the_switchs_history_is_gone` and `GatherTest.ASwitchThatHasRunNeedsItsHistory`.

**Cost.** None.
