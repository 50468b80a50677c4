# S558: one site fills a server's held memory, or an upper node's arena

**Status:** mended

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** In unit tests, another site's block then found no room.

**Cause.** A site's own word said that a block was awaited, which opened all of the reserve. Copies that wait for a mark had no bound for each site. A block of the last generations, which no upper node takes, was held for ever.

**Fix.** Half of the last reserve is only for sites within their share. A site's waiting copies take a third of the arena at most, and a stream keeps a bounded number of marks. Servers do not hold those last generations.

**Test.** `server.SharedMemory.ASiteThatCallsEachBlockAwaitedLeavesRoomForAnothers`, `server.SmallPool.ABlockThatNoUpperNodeWouldConfirmIsNotHeld` and `upper.PlayedPool.ASiteThatMarksNothingLeavesRoomForAnothersCopies`.

**Cost.** Beyond 256 MB, a site's waiting copies are relayed twice.
