# H1710: a sync just after the start holds up a server's stop

**Status:** mended

**Found by** the full test run on 66288b8d. A model traced it.

**How it showed.** A server whose disk hung in a sync did not end on SIGTERM.

**Cause.** A stop joins the follower's thread, which hung in the file store's `fsync` as it entered the server's start.

**Fix.** The syncs of the follower and of the withdrawal keeper fail 100 ms after a stop. An unfinished one never counts as done. The sync of a new key file had the same fault ([H2100](H2100-key-sync-holds-up-a-stop.md)).

**Test.** `faults.server_stops_while_the_entry_of_its_start_does_not_sync`. With the follower's part of the fix undone, it failed, since the server did not stop in 60 s. The test that first showed it had been given a wait of 0.5 s, which is gone again.

**Cost.** One short-lived thread for each look at the store that syncs.
