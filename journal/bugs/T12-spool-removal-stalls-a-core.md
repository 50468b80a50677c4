# T12: removing spool files at the end of a backlog makes slots late

**Status:** mended

**Found by** a model that traced why `cases.live-server-backlog-ends` misses its limit on a quiet host ([C5](C5-weakened-tests.md)).

**How it showed.** At true time with the spool on a memory file system, each server stalled for 4 to 9 ms several times as its backlog ended, and sites changed pairs 50 to 120 times. With the spool off, no stall passed 2 ms.

**Cause.** The spool's thread shares a CPU with one that polls, unless there is a spare. Removing a file of 32 MB frees all its pages in one call.

**Fix.** The name goes at once, and the file is then cut by 256 kB every 100 us. A file with another hard link is left whole, and a write that lacks room frees everything first. In one build with a switch for it, three runs each, pairs changed 0 to 11 times with the fix and 52 to 120 without.

**Test.** `live.FileDisk.GivesARemovedFilesRoomBackInSteps`, and the case with `--quiet-host`.

**Cost.** A removed file's room comes back about 20 ms later (estimated).
