# V1355: a phone that cannot be decoded reads as DATA LOST

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0.

**How it showed.** With no fault, an offset of 500 Hz and 300 Hz of Doppler at 15 kHz, 6 of 8 reports began with DATA LOST.

**Cause.** The scenario's check bounded only the offset, though a flat channel adds its Doppler shift. Some blocks then never passed, and the report called the acknowledged ones behind them lost.

**Fix.** New input is refused if the sum is beyond the pilots. The report says NOT DELIVERED if all such blocks had a holder that lived on. They still count against `two_copies`, as do those that wait for a stopped upper node: the application lacks them, and the history does not show whether a copy was freed.

**Test.** `check.Promises.AStuckUsersBlocksAreCalledLostOnlyOnceTheirHoldersAreGone` and `faults.offset_that_a_doppler_shift_takes_beyond_the_pilots`.
