# V65: `check` blamed a restored application's loss on the block's holders

**Status:** mended

**Found by** a model that tested the real programs.

**How it showed.** After an application was restored from a backup, `check` said "named as lost, though a server had it" of blocks that the servers had rightly freed. The verdict was right, and its reason wrong.

**Cause.** The history does not show when a copy is freed, so a holder that still ran was taken to have it.

**Fix.** A block that had been delivered is reported as "delivered, lost by the application, and not delivered again". It still breaks promise 2.

**Test.** `check.LateBlocks.AreNotBlamedOnTheirHoldersIfTheApplicationHadThem`.
