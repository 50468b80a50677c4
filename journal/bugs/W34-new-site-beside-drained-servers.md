# W34: a site that is added beside two drained and stopped servers raises the loss alarm

**Status:** mended

**Found by** a model, on real processes.

**How it showed.** With no fault, the new site waited a second. Its unused first users were set aside and later got gaps of unknown length. With `most_aside: 0` it never served. 4 plays of 4.

**Cause.** A new site's roll call left out removed servers, but not drained ones.

**Fix.** It leaves out both.

**Test.** `faults.site_is_added_beside_two_drained_and_stopped_servers`.

**Cost.** None.
