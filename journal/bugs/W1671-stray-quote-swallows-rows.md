# W1671: a stray quote makes a table lose rows

**Status:** mended

**Found by** a model that tested the command-line tools.

**How it showed.** With ditto marks in a column of notes, 6 sites were read as 4. With one unclosed quote, 4 were read as 2.

**Cause.** `Csv` joined all lines up to the next quote. Sheets, hours and traces share it.

**Fix.** Joined lines are refused, by their numbers, if each has a whole row's separators, if text follows the closing quote, or if two quotes each stand alone in a cell.

**Test.** `faults.stray_quotes_swallow_no_rows`. `faults.note_of_several_lines_is_one_value` is the control.

**Cost.** A true note is refused if each of its lines looks like a row. Rows shorter than the header still join if one opens a quote and another ends a value with one, which is a well-formed note.
