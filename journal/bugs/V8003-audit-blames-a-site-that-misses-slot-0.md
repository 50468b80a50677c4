# V8003: the audit blamed a site that had missed slot 0

**Status:** mended

**Found by** a model that played the drill with 65% of each CPU taken.

**How it showed.** Two of six drills found `forgot_without_reboot`, within 7 ms of slot 0.

**Cause.** A site whose first plan is for a later slot than 0 records that it may have had devices before. One stall of the host is enough. The audit took that line for a loss of memory.

**Fix.** One such line is allowed before the site's first crash, if the site had no attempt before it. It excuses no gap, orphan or block in doubt.

**Test.** `Rules.test_a_site_that_misses_slot_0_may_say_so_only_before_its_first_attempt`.

**Cost.** None.
