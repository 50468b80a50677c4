# V14: a comment of column names is taken for a sheet's header

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** With `# site, cell` above `site,bandwidth_mhz`, the real header is played as a site and the widths as cell names, with exit 0.

**Cause.** The first line of column names is the header, and only a table of one column was searched for a second. 0.3.0 read this sheet right.

**Fix.** A first row that is itself a header is exit 2, which says to delete the line above.

**Test.** `tests/faults/test_sheet_guesses.py`.

**Cost.** None in a run.
