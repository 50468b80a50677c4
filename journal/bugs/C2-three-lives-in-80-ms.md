# C2: a test had to fit three lives of a node into 80 ms

**Status:** mended

**Found by** CI. A model traced it.

**How it showed.** `api.PoolTest.AProgramStopsOnRequestOrWithItsErrorAndComesBack` failed when a life took 80 ms to start.

**Cause.** The test was wrong. With 11 idle CPUs `time_scale: auto` is 1, so its 0.08 s of air time were 80 ms of the wall clock. With fewer CPUs the same test was stretched, and passed.

**Fix.** Time is stretched 40 times on any machine. Its workload and its assertions are the same. The only other live tests with `auto` are `launch.*`, which keep to two CPUs and so are always stretched.

**Test.** That test.

**Cost.** It takes 4 s.
