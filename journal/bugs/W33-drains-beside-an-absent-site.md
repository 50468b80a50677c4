# W33: servers that are drained and stopped while a site is off count as failed

**Status:** mended

**Found by** a model, on real processes. It is the rest of [W16](W16-drained-servers-false-alarm.md).

**How it showed.** One site had no power while two servers were drained and stopped. At its return its users waited for them, and got gaps of unknown length and the loss alarm once they were removed, in 4 plays of 4.

**Cause.** A drained server was irrelevant only once the site itself had closed a view without it. The servers' closing counted for removed ones alone.

**Fix.** It counts for a drained server too, on the same terms: the map must have been read since the site joined. The server must be silent, and not have been heard to start since that closing, since one that starts with no map may serve a site that is beyond a split.

**Test.** `faults.two_servers_are_drained_and_stopped_while_a_site_is_off`.

**Cost.** By reading, a loss can go unnamed if such a start is itself beyond the split, and the site, that server and the other holder's disk are then all lost for good. A removed server has always had this limit ([views](../views.md)).

**Tried.** On paper: to excuse such a server also when it starts again or is added. A site beyond a split may then use it under its old view, and a power cut there would be a silent loss. So two of them that start together, while the site is still off, remain [W7](W7-false-gaps.md).
