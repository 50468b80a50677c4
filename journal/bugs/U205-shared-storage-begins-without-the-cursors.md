# U205: a pool that began to share its storage lost its cursors

**Status:** mended

**Found by** a model, which upgraded a drained pool of 0.6.0 and made `shared-ledgers` in its folder. No release had it.

**How it showed.** Each upper node began with empty ledgers and paged. It named gaps for blocks that had been delivered, and `ranpool check` called that a loss.

**Cause.** Only the application that shares nothing read the node's own cursors and ledgers. The library had the same hole: `import` made one log, which a `DurableApplication` with a log for each site passed over.

**Fix.** If a site that is dealt to `ranpool upper` has no shared log, the node opens its own ledgers as it always has, and begins the log with them. The turn comes along, so nothing needs adopting, and a copy that is out of date is refused as any backup is. The library has `import_shared`, and refuses to share a folder that has a single log.

**Not done.** A program's single log is not split by site, since only the program could split its checkpoint.

**Tests.** `test_reference_application_takes_its_ledgers_into_shared_storage`, `Durable.ImportsCursorsOnceForEachSiteOfASharedFolder` and `Durable.DoesNotShareAFolderWhoseLogItWouldPassOver`.
