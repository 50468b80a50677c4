# W7300: an accepted page returns for a moment

**Status:** open

**How it showed.** `faults.accept_ends_the_page_of_an_upper_node_that_has_stopped_since` failed once, on a host that took about half of the CPUs' time. In 12 plays on two starved CPUs, the restarted node logged its doubt again each time. In five of them a poll also saw `runs_in_doubt`, for at most 0.2 s of wall time at a stretch of 10.

**Cause.** An `accept` covers only the doubt that the operator saw. So a new life first finds its doubt, which raises the page, and then compares the two. Nothing is lost, but a scrape in that moment pages needlessly.

**Test.** That test raced with the moment, and nearly always missed it. It now waits until the doubt has been found, and demands that the page ends and stays away. `faults.accepted_page_does_not_return_when_its_upper_node_starts` demands that it never returns, and is marked.

**Fix, not tried.** Compare the doubt with a waiting `accept` before raising the page.
