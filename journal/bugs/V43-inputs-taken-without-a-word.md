# V43: an empty scenario, an impossible TDD period and a row of units

**Status:** mended

**Found by** a model that used the commands as an operator.

**How it showed.** An empty file was played as all of Kestrel, and a period of 9 slots was accepted. A row of units was refused as "the row has no site".

**Cause.** Nothing looked for them.

**Fix.** The first two are documented input, so they are played with a note. A row of units is applied, since dropping `%` or `m` would misread the numbers under it.

**Test.** `scenario.UsersScenario.*` and `inventory.Cells.TakeTheirUnitsFromARowUnderTheHeader`.
