# V29: `check` can pass a late run whose `history/switch` is missing

**Status:** open

**Found by** a model that retested the fix of V20, on simulated runs.

**How it showed.** A 5 ms stall beside 3% loss is exit 1. With `history/switch` deleted it is exit 0, on 3 seeds of 3. A missing history of any other node is exit 2.

**Cause.** Loss that the switch did not record gets a budget, as in folders of 0.4.0 and after `gather --event`. Nothing in a folder says that it must have such a record.

**Fix.** None, for lack of time. `run.json` could name the histories that the run wrote.

**Test.** `faults.stall_is_not_excused_once_the_switchs_history_is_gone`, marked as open.
