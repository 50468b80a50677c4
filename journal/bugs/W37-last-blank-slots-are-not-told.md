# W37: an application is not told of its last blank slots when its upper node stops

**Status:** mended

**Found by** a model, by reading.

**How it showed.** A site was killed, and its upper node then stopped. The application never heard of the last 32 ms of slots that it had submitted, and silence means that a slot aired.

**Cause.** Slots wait for their site's answer, and a node was not told that it stops.

**Fix.** After its last turn, an upper node tells of all that wait, as not certain.

**Test.** `faults.last_blank_slots_are_told_at_a_stop`.

**Cost.** Each stop reports the last few milliseconds of slots as not certain, though most of them air. A crash still tells nothing.
