# C8: a stall of the host fails the tests of the pages, and those that stop a pool at a set time

**Status:** mended

**Found by** a model that read the live tests. None had been seen to fail.

**How it showed.** Stopping all processes for 0.15 s made a page's shortened `ranpool run` exit with 1 in three runs of three. One of 1.3 s failed `clock_steps.dip`. By reading, such a stall also fails `launch.RunTest.TheDrainWaits...` and the tests that stop a pool once it should have drained.

**Cause.** A page's run has 60 slots, so one late slot breaks promise 5, and at a stretch of 40 a stall of 0.15 s is over 7 slots. The others count wall time in which the pool could not run.

**Fix.**

- Pages' runs are stretched 200 times if they are shortened, and otherwise 100. The same stall then gave exit 0 in three runs of three.
- `test::let_run_until`, and `until` in `clock_steps`, do not count the time for which the test's own sleep of 10 ms lasted over 0.1 s. The pool gets the same running time as before, and no limit changes.
- `TheDrainWaits...` plays 0.4 s in place of 0.1, and stops its node for as much longer.

**Test.** Those. `clock_steps.dip`, `TheDrainWaits...` and one of the others passed with all their processes stopped for 1.3 to 2 s.

**Cost.** About a minute of live tests.

**Left.** A stall of over about 0.2 s can still fail a page or `package.outside`, since they want exit 0. `namespaces.*` still stop their pool at a set time, 1.5 s after its traffic.
