# V291: `--hours` gives a cell's loads to another of the same name

**Status:** mended

**Found by** a model that tested what it had not written.

**How it showed.** Two cells named `A`, with ids of their own, had 5% and 60%. The first was sized for 60%, and the second for the sheet's load. Sites that shared a name were refused.

**Cause.** The sheet calls a namesake `A (32)`, and the table of hours was matched by the bare name.

**Fix.** The name with the row's id is tried first.

**Test.** `sizing.HourlyLoads.TellNamesakesApartByTheirIds`.
