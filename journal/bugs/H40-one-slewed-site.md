# H40: one site whose clock is slewed moves the whole pool ahead for good

**Status:** open

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** One site of three started with its host 0.15 s behind, and took the pool's time. Its host then slewed the error away at 83,333 ppm, chrony's default limit. The site had almost no service meanwhile. Each time that it got 60 ms ahead, all nodes jumped to it, and the pool ended 122 ms ahead. The same error costs nothing if a step mends it.

**Cause.** By reading `protocol/clock_check.cpp`: a slew moves `CLOCK_BOOTTIME` too. `follow_majority` lets a site step only if two rounds agree within 200 us, which they never do above 1%. Since H2's fix, `on_pong` joins any one peer that is 60 ms ahead.

**Fix.** None. Let the time daemon step a large error before the node starts.

**Test.** `faults.one_site_slews_to_the_true_time`, which is marked as open. It slews in small steps of both clocks.

**Tried.** Nothing. The 200 us keep a site and its servers from swapping times, and there was no time to search the clocks' schedules again.
