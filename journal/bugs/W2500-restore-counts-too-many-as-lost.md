# W2500: after a restore, more blocks are counted as lost than are

**Status:** open

**Found by** a model that recorded real processes for 0.7.1.

**How it showed.** An application went back 0.4 s to a backup, and was adopted as the manual says. Its MAC had given failed blocks up. The application lacked 344 acknowledged blocks, but `lost_blocks_total` and the log said 1,061. With a MAC that gave nothing up, both were 905. The page was deserved.

Another run had three restores, and hardly any blocks that were given up. It counted 3,394 for 2,774. The application had been told of 1,236 numbers two or three times.

**Cause.** There are two.

1. A site's mark passes a number that was given up, once the application has synced that. Only the ledger then records it, and the restore takes that entry away. `Stream::name_gap` takes every number below the mark for acknowledged.
2. A restore also takes away the gaps that were named since the backup, so they are named and counted again. The counter does not go back with the ledger. In that run, it had 1,106 before the third restore, which added 2,288.

**Tried.** Nothing was built. Counting only blocks that a site or server can still vouch for would miss true losses, since they have freed those. A site could keep a count of each user's numbers that were given up, and the ledger another. That changes the site's kept memory, the ledger and the protocol, and does not mend the second cause. Too high a count is the safe error, and the manual now calls it an upper bound.

**Test.** `custody.CatchingUp.ARestoreDoesNotCountBlocksThatWereGivenUp` is marked. It shows the first cause.

**The late ends in that run are no bug.** One site's users ended 0.5 s after the third adoption, and the checker took seven of them for users that should have stayed. An adoption ends a site's users. The site first hands over, for 500 ms at most (`kToHandOver`), and is refused meanwhile. The records fit that: its ACKs stopped when the upper node started, and all its places got new users 0.5 s later. The checker had stopped allowing for the restore 73 ms before. The records do not show which block the site waited for.
