# H8307: a server that restarts holds delivered blocks again

**Status:** mended

**Found by** a model that tested `ack_after: disk` on 0.8.0.

**How it showed.** With a `spool.mb` far above `pool.held_mb`, a restarted server held 19.4 MB of a limit of 2, and 814 attempts were refused. After a site and its upper node were removed, a rolling restart left 367 delivered blocks on each server for ever. After a clean stop, the first server showed 2,252 single copies, all delivered, which `RanpoolSingleCopy` pages for.

**Cause.** The spool does not record what is confirmed, so a start holds all that its files have. Two files stayed for overwriting, however old, and each was a 32nd of `spool.mb`.

**Fix.** A file is at most an eighth of `pool.held_mb`, or 256 kB, and the waste that is left alone goes by that size too. A server that stops cleanly removes every file whose blocks are all confirmed. Otherwise such a file is overwritten about 10 s after its first block. The format is unchanged.

**Tests.** `spool.Spool.ConfirmedBlocksThatAStartFindsLeaveRoomInTheHeldMemory`, `spool.Spool.AStartFindsNoBlockThatWasConfirmedLongAgo`, `spool.Spool.ACleanStopLeavesOnlyTheFilesOfUnconfirmedBlocks` and `faults.servers_hold_no_delivered_block_after_a_clean_stop`. `faults.synced_blocks_of_a_drained_site_that_is_off_are_freed` needs such blocks in a spool, so it now kills its servers where it stopped them.

**Cost.** Under a light load, `ack_after: disk` renames two files every 10 s. The default sizes have the same files as before. After a clean stop, a server's first files grow in place of being overwritten, as at its first start.

**What lost.** Removing the files during a drain was tried first, and missed SIGTERM, which does not drain. A record of each confirmation would be exact. But it changes the format, and must outlive the file of its block, though files go in any order. Dropping the blocks of a removed site would lose those that its upper node never had.

**What is left.** After a crash, a server still holds the confirmed blocks of its last seconds until the upper node confirms them again. If that node is removed before the server returns, they stay.
