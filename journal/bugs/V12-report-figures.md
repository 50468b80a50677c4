# V12: some of a report's figures mislead

**Status:** mended

**Found by** models that played operators' sheets and measured the rig of 0.3.0.

**How it showed.** Under TDD a sheet's 25% read as 5%, and a link of 55.6 Gbit/s as 11.12. Slots that the rig blanked were blamed on the pool. A paused node read as 1,030% busy, and as the rig's limit.

**Cause.** Loads and rates are means over all slots. Blank slots had no cause. A turn's busy time is its wall time, even if the process was stopped in it (`rig/launch/rig_load.cpp`).

**Fix.** `downlink.blank_for` names the rig. Under TDD the summary gives loads and the link's rate in their own slots too, and `report.json` has each direction's `slot_share`. The rig's load is not sampled across a pause.

**Test.** `check.Downlink.EachBlankSlotHasOneCause` and `tests/faults/test_report_figures.py`.

**Cost.** None.
