# C14: a test of an open bug could not fail

**Status:** mended

**Found by** a model that reviewed 0.6.0.

**How it showed.** 32 marked tests passed whatever happened, even if the program crashed or the harness threw. Without namespaces all 392 fault tests were skipped, and CI passed.

**Cause.** A mark excused every outcome of its test. In five marked cases that included promises 1 to 4, which their bugs do not touch.

**Fix.** A failure of the harness, or an exit status other than 0 or 1, fails a marked test. A case's mark covers only its last expectation. A marked unit test or simulated case fails if its bug does not show. With `CI=true`, a fault test that would be skipped fails.

**Test.** `marks.*` play made-up tests of each kind. The first full run found that `sim-server-takeover-early-in-surge` no longer showed T3, so it lost its mark. All 26 marked fault tests showed their bugs in that run.

**Cost.** None.

**Marked fault tests** could still pass without showing their bug, since they run on the real clock. One is now played until its bug shows, up to 20 times in three minutes, and fails otherwise. A failure of the harness is never played again. `marks.*` test that too. To demand the bug of the first play lost, since a race such as H2003 shows in only half of them.
