# V12: some of a report's figures mislead

**Status:** open

**Found by** models that played operators' sheets and measured the rig of 0.3.0.

**How it showed.** Under TDD a sheet's 25% read as 5%, and a link of 55.6 Gbit/s as 11.12. Slots that the rig blanked were blamed on the pool. A paused node read as 1,030% busy, and as the rig's limit.

**Cause.** Loads and rates are means over all slots. Blank slots had no cause. A turn's busy time is its wall time, even if the process was stopped in it (`rig/launch/rig_load.cpp`).

**Fix.** Partly mended: `downlink.blank_for` names the rig. A paused node now reads as 100% busy, and is still the rig's limit. The TDD figures are open.

**Test.** `check.Downlink.EachBlankSlotHasOneCause` holds. `tests/faults/test_report_figures.py` shows the rest; its pause must fall within a turn, so it may not show in every play.
