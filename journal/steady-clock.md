# A clock that stands while the host withholds a CPU

**Problem.** CI refused three of four submissions, for six different tests, on hosts whose hypervisor took up to 56% of the CPUs' time. Of 741 fault tests, over a hundred wait for a page or a lease, or compare a rate or a time with a limit. All assume that time passes only while the pool can run.

**Decision.** Each fault test gets two CPUs of its own. A watcher at real-time priority on each of them looks at the clock every 0.5 ms, and a preloaded library lets the test's clock run for only 1 ms after the older of those looks. So the test has the time of a quiet host. A node that is paused, slow or kept waiting by the test's other processes still loses its time. No limit, load or seed has changed. The optimised build's other tests of whole pools run in the same way.

| option | why it lost |
| --- | --- |
| Stretch each test that fails | [Tried twice](flaky-tests.md). No stretch outlasts every stall, and each refusal came from other tests |
| Excuse what the host may have caused | It is a kinder checker |
| One CPU for each test | The race H2003 showed in none of 20 plays, against 12 on the old harness and 9 on two CPUs |
| A clock for each CPU | Work on one CPU took no time while the other was withheld |

## The first check

One model wrote it, and a second found it less strict: a server that stopped 0.4 s late passed in five of seven ways. That model mended it. All 27 tests of known bugs then failed as they should, and all 741 fault tests passed, on an idle host and under a hog that took half of each CPU. Of 30 tests under a hog that took 70%, four failed on the host's clock, and none on this one.

## The second check

A third model read the mended change and tried it. **It is as strict as the old harness on a quiet host, and under stalls for each way in which the product waits.** A hog at priority 99 took half of both CPUs, in bursts of about 30 ms. A program then spent 0.4 s in each way, and read the clock.

| the 0.4 s were spent | host's clock | this clock, quiet | the same bursts on both CPUs | independent bursts |
| --- | --- | --- | --- | --- |
| computing | 0.51 | 0.45 | 0.52 | 0.48 |
| computing at real-time priority | 0.40 | 0.42 | 0.43 | 0.42 |
| in `usleep`, or in `poll` | 0.40 | 0.40 | 0.40 | 0.40 |
| in 800 sleeps of 0.5 ms | 0.49 | 0.46 | 0.48 | 0.47 |
| in the kernel, which filled 1 GB of pages in about 0.5 s | 0.62 | 0.74 | 0.62 | 0.60 |
| in `select` | 0.40 | 0.40 | **0.20** | **0.10** |

The five marked tests showed their bugs under that hog. The check found three faults, which are mended:

- **Tests on the same CPUs held each other up.** A watcher spun until its sibling had run, which the watcher of another test kept from running. Three sleeps of 2 s took 14 s, and now take 4. A watcher now yields.
- **A test hung for ever if its runner was killed,** since the clock waited for dead watchers. They now release it when their parent goes.
- **The clock was a file on disk,** by reading. A watcher could wait for the file system, while its sibling kept the kernel's worker off the other CPU. It is now shared memory.

## What it gives, and what still fails

With half of each CPU taken, `audit.drill`, `docs.operations`, `uplink_surge_leaves...` and `page_is_accepted...` passed, in one play each. Of 116 other live tests on the host's clock, two failed for the hog: `RunTest.KeepsThePromises...` and `PrometheusTest.ScrapesARun...`, which both want status 0. On this clock all 110 that get it passed.

| bug | program without its fix | on this clock |
| --- | --- | --- |
| H2003, a race | `/readyz` ignores the awaited site | showed in 4 of 21 plays |
| O8004, a race | 0.8.0, at a stretch of 20 | failed with CI's very message, and passes with the fix |
| O2007 | 0.8.0 | failed |
| W8304, a drained server's sound disk | 0.8.0 | failed |
| A revocation from a backup | 0.8.0 | failed |
| A server whose folder is not entered | 0.8.0 | failed |
| A backup of a stopped pool and its store | 0.8.0 | failed. It passed once while five tests shared its two CPUs |

Taking the site's word out of the alarm did not bring W2604 back, on this clock or the host's, so that play says nothing.

The 278 tests that demand no page were played once under `stall.py one 0.7`. One failed, and did so without stalls too, since [H8307](bugs/H8307-restart-holds-delivered-blocks.md)'s fix had taken its premise. No stall raised a page.

## Limits

- `select`, `sleep`, `epoll_wait`, timerfd, etcd, `tc`, disks and files' dates keep the host's time, so under stalls they seem quicker. The product waits by none of those calls. Add one to `steady_clock.c` when it does.
- At the start of a stall, the other CPU works for up to 0.5 ms while the clock stands.
- A race that needs three threads to run at the same instant cannot show.
- Under heavy stalls, `allow` makes up for less of the time in which nodes waited for each other. It never gives less than its length.
- Other work at the usual priority on the test's CPUs is not made up for. Beside such work, `size_with_racks_and_a_kill_in_a_longer_run` once met its limit of 270 s.
- The sanitized builds' live tests, and those of DPDK, of stepped clocks and of shaped links, keep the host's clock.
- Without real-time priority, or with fewer than 16 CPUs, `scripts/test` plays the tests on the host's clock.
- When half of each CPU is taken independently, a test lasts about three and a half times as long.
- The host's stalls have found real bugs, and now will not. So `scripts/test release` plays stalls on purpose.
