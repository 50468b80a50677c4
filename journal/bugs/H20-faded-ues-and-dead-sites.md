# H20: a few faded UEs, or a dead site's backlog, get most of the healthy ones' attempts refused

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`faded_ues_fill_kept`, `dead_sites_backlog_throttles`).

**How it showed.** Beside 4 faded UEs, 55% of the healthy ones' attempts were refused, and 83% beside 34. Now none are. Beside a dead site, 80% were.

**Cause.** A site kept twelve attempts of every block that never passed. Servers shared their memory by upper node only, and a dead site's blocks stay.

**Fix.** Attempts after a block's first round of HARQ may take an eighth of `radio.kept_mb`, and one block at its mark more. Others start afresh: see [L27](L27-ack-without-third-copy.md). While its upper node is heard, each site has its part of a further quarter of `pool.held_mb`.

**Test.** `custody.SmallMemory.AFewFadedUsersLeaveRoomForTheOthers`, `faults.faded_ues_leave_room_for_the_others`, `faults.dead_sites_backlog_leaves_room_for_the_others`.

**Cost.** A server may hold a quarter of `held_mb` more, within its bound of twice that. One round of each faded block is still kept, so enough wide ones still fill the memory.
