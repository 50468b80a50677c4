# C1801: a test's interrupt was ignored in a background job

**Status:** mended

**Found by** a model that ran the fault tests as a shell's background job.

**How it showed.** `faults.check_of_an_interrupted_simulation` reached its limit of 270 s while the simulation ran on. In the foreground it took under a second.

**Cause.** The test was wrong. Such a job ignores SIGINT, and `ranpool simulate` inherited that.

**Fix.** The test stops ignoring the signal before it starts the program.

**Test.** That test, in a background job.

**Cost.** None.

**A second model's verdict, by reading: as strict.** No assertion, load or limit changed. The child gets the default action for SIGINT, as it always did in the foreground.
