# W8401: a DU's clock is its host's until the pool is heard

**Status:** mended

**Found by** a model that rebooted a DU's host with its clock 37 s ahead.

**How it showed.** `examples/du` slept for 37 s. A DU that handed in PDUs from its start had 1,000 of 1,000 called late, while it was in service.

**Cause.** `Client::now` gave the host's time while the site's clock was unset, and then fell by the host's lead. A sleep waited for a time of the old clock, and the highest slot that had been answered stayed in the future.

**Fix.** `AttachOptions::lend_clock`, and so `Client::now`, gives the node's own clock and nothing else. That shows a time years before the epoch until the pool is heard, so it only steps forward, whether the host is ahead or behind. Until then each PDU is refused at once, with that reason.

**Test.** `faults.du_on_a_host_with_a_wrong_clock_is_served_once_its_link_is_up`.

**Cost.** The client's constructor waits for the pool's time, for a second at most. Without that wait, a DU that sets itself a time limit from its first `now` would give up beside any older pool, and the testers' own DUs do that. Such a DU still sees the step if the pool is silent for that second.

**The option that lost.** We could keep the host's clock, and at the jump end all sleeps and forget the answered slots. But the time would still go back, and a DU that never goes back in its own count of slots would still wait for 37 s.
