# W1672: a sheet in GBK is read as Windows-1252, and two sites become one

**Status:** mended

**Found by** a model that tested the command-line tools.

**How it showed.** Two Chinese names were read as one site, with status 0.

**Cause.** Text that was not UTF-8 was taken for Windows-1252. The two names then differed only in the case of a letter.

**Fix.** The fallback is gone. A sheet or a table of hours is UTF-8, or UTF-16 with its mark. Any other is refused by line. In a file's name and in the comments of a stored `network.yaml`, such a byte becomes `?`.

**Test.** `faults.sheet_in_a_code_page` and `Cells.InACodePageAreRefusedByLine`.

**Cost.** A Windows-1252 sheet with any character beyond ASCII must be saved again as UTF-8. Saved scenarios and pools have their tables in UTF-8 already.

**Tried.** On paper, folding only ASCII letters in such a file. Second bytes in GBK and Shift-JIS may be ASCII letters or `|`, so that still merges names.
