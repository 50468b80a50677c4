# O28: after an upper node's restart, a departed user's last copies stay on the servers

**Status:** mended

**Found by** the search, in 4 of 42,000 schedules. [L46](L46-cursors-that-are-too-high.md)'s fix brought it in.

**How it showed.** A few blocks that the application had were still held 2 s later (simulated). They would have gone with the place's next block.

**Cause.** An upper node confirms nothing below its first cursor until a number that high has been shown. If that cursor was a new user's first, the site only ever repeated the last user's `Leave`.

**Fix.** That `Leave` counts as the witness.

**Test.** `tests/search/fixed/leave-is-the-only-witness.yaml`.

**Cost.** None.
