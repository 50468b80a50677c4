# Where CI's 26 minutes went

Each test was timed by itself on a busy 32-vCPU machine, so these are rough. The sanitized builds' live tests stretch time four or five times as much, and were not timed one by one.

| part | cost | change |
| --- | --- | --- |
| Live tests, one at a time | 11 minutes of wall time in the optimised build, mostly waiting for the clock on two cores | Each build's run in three lanes, on CPUs of their own |
| clang-tidy | 4 to 16 s for each of 833 files, or about 110 CPU-minutes | 274 headers are left to the source file that includes them first. It starts with the build, not after it |
| Shipped scenarios | `kestrel-x10` alone took 6 CPU-minutes, on 16 threads that spin | One thread; `tests/sim` shows that threads change no byte |
| All other tests | about 8 CPU-minutes | none |

**Not done.** CTest's `PROCESSOR_AFFINITY` would deal the lanes by itself, but gives each test the same few CPUs, and those that choose `time_scale: auto` would never run at true time again.
Lanes must not share CPUs: three live tests on the same two made one of them 90% on time.

**The two live cases cannot be made both quick to fail and safe from the host.** Stretched 8 times, 0.1.0 has the same 0 and 41 late slots as today's code. At true time on a quiet host it had 89 and 18, within the limit of 150,
and today's code 0 to 65. So CTest holds them to promises 1 to 4, and prints a miss of the limit, which fails only with `expect.py --quiet-host`.
