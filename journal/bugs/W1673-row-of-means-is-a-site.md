# W1673: a row of means is played as a site, and tenths of a percent as percent

**Status:** mended

**Found by** a model that tested the command-line tools.

**How it showed.** Rows called `Mittelwert`, `Max`, `ALL` or `平均` became sites. A mapped heading `UL PRB util (0.1%)` was read as percent.

**Cause.** The labels of totals had few statistics and languages. A heading's unit was found without a look at the number before it.

**Fix.** A row whose whole label is such a word is refused unless it has a `site_id`. So is a heading with a factor before its unit, such as `0.1%` or `100 kHz`. The headings of hours now get the same checks of units.

**Test.** `faults.rows_of_statistics_are_no_sites` and `faults.heading_with_a_factor_before_its_unit`.

**Cost.** A site called `Max` needs a `site_id`. A label in a language that the list lacks is still a site's name.

**Tried.** On paper, refusing a last row that equals the mean of the others. Every sheet of like sites has one.
