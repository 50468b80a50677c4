# H700: a big site's census never ended

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** After one reboot of a site with 16,384 places, its users did not end, acknowledged blocks waited, and the log called healthy servers silent.

**Cause.** An answer comes at one page a slot, and a round began anew after 124 slots however well it was going. A server counted as silent until its last page.

**Fix.** Each page restarts the round's wait, and counts as an answer if it gets further than a round that was given up. Pages of two boots of a server no longer make one answer, and a spool that was unread at any page counts as unread.

**Test.** `BigSite.ItsUsersEndAfterEachReboot`. The last two changes have no test of their own.
