# L33: `ranpool upgrade` is accepted while the old release runs

**Status:** mended

**Found by** a model that upgraded pools by the manual.

**How it showed.** After an upgrade under running 0.1.0 nodes, the application went back by 529 blocks and all users were cut short.

**Cause.** The upgrade copies parts of the state, and the old processes went on writing the originals.

**Fix.** The upgrade asks for a write lease, which fails if any process has the file open or mapped, and then exits with 2. Only the file's owner and root can ask, and the file's mode is 0600.

**Test.** `operate.UpgradeOfState.IsRefusedWhileTheReleaseHasItMapped`.

**Cost.** None.
