# H2004: a start that was refused on an empty folder locked its owner out

**Status:** mended before any release had it

**Found by** a model that tested H2700's fix on the real programs.

**How it showed.** upper-1 was started by mistake on upper-0's empty folder, and rightly refused. upper-0 then exited with 2 on its own folder, as if the log were another site's.

**Cause.** A refused start signs an empty ledger, so that `adopt --empty` can name it. H2700's fix took any entry for an imported cursor.

**Fix.** A signature gives a log to no site.

**Test.** `Durable.AStartThatWasRefusedOnAnEmptyLogLeavesItToAnyNode`.

**Cost.** None.
