# Where CI's time goes

**Problem.** CI took 26 minutes on 32 cores, and there was no shorter run for the work between commits. Lint and the builds ran in phases that waited for each other, and nothing was kept from one run to the next.

All figures are from a 32-vCPU Intel Xeon that other work kept at a load average of 20 to 90, so they are rough. The whole run was not timed on a quiet host. It prints the wall and CPU time of each part.

| part | cost |
| --- | --- |
| The optimised build | 81 minutes of compiler time, and 171 s on 32 jobs. Linking is 1.3% of it |
| clang-tidy, 676 files | 65 to 110 CPU-minutes |
| 392 fault tests | 288 s on 8 jobs |
| Live tests | 26 minutes if played one at a time in the optimised build, and 15 and 16 under the two sanitizers |
| The longest single tests | `scenarios.kestrel-x10`, 397 s, and `search.Search.OldFailuresStayFixed` under AddressSanitizer, 335 s |

## What was changed

| change | gain by itself |
| --- | --- |
| `ccache` is installed, and CMake gives it paths relative to the checkout | A clone in another folder built in 60 s on 16 jobs. Tests that use `RANPOOL_SOURCE_DIR` or `RANPOOL_PROGRAM` are compiled again in each folder |
| Clean results of clang-tidy are remembered | An unchanged file costs no run of clang-tidy. The key is the contents of each file that clang-tidy read, which needs no preprocessor and works for headers too. Like `ccache`, it misses a new header that hides an old one |
| All builds and lint start at once, and the fault tests run beside them | Not measured alone. Priorities put the fault tests first, then the other tests, which have time limits, and then the builds |
| Live tests come from one queue, each with two CPUs and a network of its own | The optimised build's 255 took 135 s on 24 CPUs. The sanitized builds' 418 took 193 s on 20. The ten fixed lanes had taken up to 6 minutes or more each |
| Precompiled headers, in the sanitized builds | 0.4 to 1.6 s a file, on ten files that took 1.3 to 28 s at `-O3`, which is 13% of their time. It was not measured at `-O1` |
| The searches for planted bugs run under AddressSanitizer only before a release | They take about 10 CPU-minutes in the optimised build, where CI still runs them. The other searches were 7 to 10 times slower under the sanitizer, so the longest would take a quarter of an hour |
| Each simulated soak of `tests/audit` is a test of its own | Together they passed their limit of 600 s under ThreadSanitizer on the loaded host |
| A header that its source file includes first is linted there alone | 274 of 833 files |
| Shipped scenarios are simulated on one thread | Sixteen had spun. `tests/sim` shows that threads change no byte |

`scripts/test quick` took 101 s on 8 jobs, of which the tests took 66.

## What was not done

- **Precompiled headers in the optimised build** were tried first. Four files then failed with false `-Wstringop-overflow` and `-Warray-bounds` errors inside `std::string`. So the headers change what GCC 12 inlines, and the tested code would differ from the shipped code. They would have saved about 20 s of a cold run.
- **A faster linker** could save at most 1 to 2% of a build.
- **Live tests beside the builds.** The optimised build's all passed at a load average of 90, but three under ThreadSanitizer did not ([C15](bugs/C15-live-tests-outrun-a-slow-start.md)). They keep a phase of their own, and lanes share no CPUs.
- **A higher priority for the lanes** did not help against other programs, since Linux shares CPUs between login sessions before it looks at niceness.
- **CTest's `PROCESSOR_AFFINITY`** would deal out CPUs by itself, but only within one build folder.

**A wrong guess.** `ccache` was expected to share tests between checkouts as before. Beside a precompiled header it hashes every `-D`, so those tests are now keyed by their preprocessed text alone.

## The two cases at true time

They cannot be made both quick to fail and safe from the host. Stretched 8 times, 0.1.0 has the same 0 and 41 late slots as later code. At true time on a quiet host it had 89 and 18, within the limit of 150,
and later code 0 to 65. So CTest holds them to promises 1 to 4, and prints a miss of the limit, which fails only in `scripts/test release`.

## On a quiet host

On 32 cores of a virtual Xeon, in a fresh clone with most objects and lint results cached, the full run passed in 13 minutes 2 seconds. With nearly cold caches and a load of over 100 from other work it took 27 minutes, and 34,500 s of CPU. That alone is 18 minutes of 32 cores, so a cold run cannot be under 18.
The sanitized tests take 8,900 s of CPU, and the live tests 4 minutes after them. They are the next to look at.

## The fault tests get a phase of their own

They first ran beside the builds, at a higher priority. One CI run then failed among them, and the end of its log did not name the test. Played again beside a cold CI and other builds, at a load average of 150, five of 420 failed. Two sizings passed their 270 s. In three live pools, the nodes counted hundreds to thousands of stalls, and most attempts missed their deadlines. None of the five lost a block. At a load of 110 all passed. Further plays found one test that [was wrong](replaced-tests.md) about one time in ten under load. Which of them failed in CI is not known.

The five were not changed. The fault tests now wait for the builds, and the summary names each test that failed.

## The exact rules in 0.7.0

With 16 jobs or more, the full run has three phases, and it ends by printing the wall and CPU time of each part.

1. Lint and the three builds start at once. Each build goes on to its tests that do not mind a busy machine.
2. The fault tests run, with no build beside them.
3. The live tests of all three builds run side by side. Each has CPUs, a network namespace and a `/dev/shm` of its own.
4. The cases at true time run alone.
