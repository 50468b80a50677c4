# V13: a title is taken for the header, subtotals for carriers, and miles for km

**Status:** mended

**Found by** a model that tested the operator's tools after the first fix of [V1](V1-sheets-misread.md).

**How it showed.** Under the title `Site,,` each whole row became a site with default values. `Subtotal A` became a site, and a last row `,80` a carrier. `Distance (miles)` was read as km, and `M.Fibre.Km` as metres.

**Cause.** The first line that passed as a header under any separator was taken, even with one column. Only a few exact labels were totals. The last unit in a heading counted, and few were known.

**Fix.** A header of one column comes last, and its rows may hold no separator. A label that begins or ends with a total's word is exit 2. So is a row with no site or cell that adds up the widths above it, or that is both the last and the only such row. Miles, feet and metres are read, and two units in a heading are exit 2.

**Test.** `inventory.Cells.ATitleIsNeverTheHeader`, `ARowThatMayBeATotalIsNamedInAnError` and `AFibresUnitIsReadOrRefused`.

**Cost.** A sheet with merged cells and no `cell` column is refused if a site has 20, 20 and 40 MHz, until each row names its site.
