# V756: sheets in other languages are misread

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** `18 %` with a no-break space was refused. `München` and `MÜNCHEN` were two sites. `Totale` was played as a site, and a site called `Total` was dropped despite its id.

**Cause.** Spaces and letter case were ASCII's, the words for a total were English and German, and a total's name came before a site's id.

**Fix.** No-break spaces are spaces, in the table of hours too. Names are compared without case in accented Latin, Greek and Cyrillic. Six more words are refused as possible totals. An id that no other site has makes a site.

**Test.** Four of `inventory.Cells`, from `MayHaveANoBreakSpaceBeforeTheirUnits` on.

**Rejected.** Changing `text::lower` itself would change the digests of cells that a running pool has made.
