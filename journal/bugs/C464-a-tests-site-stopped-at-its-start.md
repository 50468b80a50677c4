# C464: a fault test's site once stopped cleanly as it started

**Status:** open

**Found by** a model that ran 79 fault tests on a busy, shared host.

**How it showed.** `faults_site` logged that it was up, and 49 ms later that it had stopped. Its status was 0. That was before slot 0, and before the test had done anything but start its pool.

**Cause.** Not known. By reading, only SIGTERM ends that program with 0, and the test had sent none. Process ids wrap at 32,768 on that host, so a signal for a process that had ended may have reached it. That is a guess.

**Fix.** None.

**Test.** None is marked, since no trigger is known. A test that sent the signal itself would show a site that rightly stops. Every fault test fails if a node ends by itself.

**Tried.** The same pool was started 200 times, five at a time, and served each time.
