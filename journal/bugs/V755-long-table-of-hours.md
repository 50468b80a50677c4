# V755: a week of hours is too long

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** A week's table for 960 cells was refused for being over 4 MB.

**Cause.** It had a scenario's limit.

**Fix.** Its limit is 256 MB.

**Test.** `faults.size_reads_a_long_table_of_hours`.
