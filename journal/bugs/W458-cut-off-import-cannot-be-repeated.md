# W458: an `import_shared` that was cut off could not be repeated

**Status:** mended

**Found by** a model that read 0.7.0's code, and shown by the model that mended it.

**How it showed.** Some sites had logs, so a second call was refused. A node began the other sites with empty ledgers.

**Cause.** Nothing marked an import as under way.

**Fix.** Each site's folder has a file `importing` until all logs are made. No run starts on such a folder, and the import may be repeated.

**Test.** `durable.Durable.StartsOnNoImportThatWasCutOffUntilItIsRepeated`.
