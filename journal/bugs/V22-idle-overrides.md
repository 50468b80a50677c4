# V22: `--set` of a load is ignored in silence when a sheet or trace gives it

**Status:** mended

**Found by** a model that tested the tools' input in 0.4.0.

**How it showed.** With a sheet that has `ul_prb_util`, `--set traffic.uplink_load=0.25` played the sheet's load and said nothing. So did the keys of the other columns, `traffic.site_skew` with a sheet, and `traffic.uplink_load` with a trace.

**Cause.** [V11](V11-small-inputs-misread.md) refused such an override only for a saved table.

**Fix.** It is exit 2 for any sheet, unless a missing column or an empty value takes it, and for the two other keys.

**Test.** `faults.override_that_a_sheet_or_trace_leaves_idle`.

**Cost.** A command with such an override must drop it.
