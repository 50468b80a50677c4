# V9: `size` blames the wrong thing

**Status:** open

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** An event on server-19 gave 24 servers for 5. It asked for 800 Gbit/s ports beside a fronthaul of 4, and for 25.8 in place of 25.78125. It blamed cores where three servers were the limit, found no size for slow cores, and died on a long Cyrillic heading.

**Cause.** `rig/sizing/runs.cpp` takes any InputError for too small a size. `rig/sizing/sizing.cpp` asks one run whether a change helps, and rounds a rate that did not grow. `config/text.cpp` cuts inside a character. On slow cores the pool refuses at any size, as in H8.

**Fix.** None yet. Suggested: refuse or map such events, judge "helps" over several runs, round only what grows, and cut at a character's start.

**Test.** `tests/faults/test_size_blame.py`. All of its tests show the bug but that of the ports, which depends on the seed: 1 of 10 showed it in 0.3.0, and none of those does now.
