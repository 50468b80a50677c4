# H64: blocks that are given up beyond a cut get right cursors disowned

**Status:** mended

**Found by** a model that checked its own record on real processes. [L46](L46-cursors-that-are-too-high.md)'s first fix brought it in.

**How it showed.** A site and its upper node were cut from the servers for 0.3 s, and then rebooted. The MAC had given each block up after four NACKs of any kind. The upper node raised `cursors_disowned` and the alarm for a loss, and the site never served, in 2 plays of 2.

**Cause.** The check took a gap of given-up blocks to be no longer than a window. But each synced gap opens the window again, and the cut had kept the last confirmations from the holders.

**Fix.** The cursor passes given-up blocks only once the servers know, or the application's record says that they do not ([L46](L46-cursors-that-are-too-high.md)).

**Test.** `faults.site_and_upper_node_reboot_after_giving_blocks_up_beyond_a_cut`.

**Cost.** See [H72](H72-given-up-blocks-wait-for-servers.md).
