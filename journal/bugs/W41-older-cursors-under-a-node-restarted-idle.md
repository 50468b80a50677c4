# W41: an older cursor file that is written in place under a node that restarted idle is not put right

**Status:** mended

**Found by** a model that retested the fix of [W31](W31-cursor-file-behind-the-state.md) on real processes, with time stretched 10 times.

**How it showed.** `ranpool upper` was restarted with no traffic, and an older copy was written over its cursor file. After a stop and a reboot it named 212 to 218 delivered blocks as lost, in 3 plays of 3.

**Cause.** The whole write of each second ([L79](L79-cursor-file-cut-while-busy.md)) began only with a life's first write, so that a start with a mistyped size leaves no file.

**Fix.** It also begins at a start that finds something saved for its very size.

**Test.** `faults.older_ledger_files_are_written_over_those_of_an_idle_node`.

**Cost.** One whole write each air second in such a life too. As after L79, a copy that comes in the last second before a stop is not put right.
