# W457: the upgrade from 0.6.0 handed blocks over again

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The site was drained, as the changelog says. After the upgrade, 99 blocks came again as recovered.

**Cause.** The spools' last files still had freed blocks, and an imported cursor lists no copy, in case it is too high.

**Fix.** A finished drain means that the application has every block. So if the map says that a site is drained, and the ledger has had no run since its import, it lists all of run 0's copies below each place's lowest cursor. That is saved, for a server that starts late. The copy of a block that 0.6.0 had named in a gap is dropped, as 0.6.0 did.

**Test.** `upper.Runs.NoCopyBelowADrainedSitesImportedCursorsComesAgain`.

**Tried.** On paper, trusting every imported cursor. That brings [L46](L46-cursors-that-are-too-high.md) back. So without the drain such copies still come, flagged as repeats.
