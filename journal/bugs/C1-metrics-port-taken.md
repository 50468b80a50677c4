# C1: a TCP port that is taken ends a node, and fails a test now and then

**Status:** mended

**Found by** CI. A model traced it.

**How it showed.** `launch.RunTest.NodesStartedByHandFormAPool` failed with "cannot serve metrics ... is that TCP port taken?", in 3 of 8 plays after 2,000 closed connections.

**Cause.** The test took ports that were free for UDP in the ephemeral range, where any TCP connection may have the same number. A node that could not listen for metrics then exited with 3.

**Fix.** A node in service logs the taken port, serves its pool, and tries again once a second. `ranpool run --metrics PORT` still refuses at once, since nothing is at stake there. All tests that start nodes by hand take their ports below the ephemeral range, from `test::hold_port`.

**Test.** `operate.Guards.ANodeWhoseMetricsPortIsTakenServesAndTakesItLater`.

**Cost.** None.
