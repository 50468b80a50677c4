# V9: `size` blames the wrong thing

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** An event on server-19 gave 24 servers for 5. It asked for 800 Gbit/s ports beside a fronthaul of 4, and for 25.8 in place of 25.78125. It blamed cores where three servers were the limit, found no size for slow cores, and died on a long Cyrillic heading.

**Cause.** `rig/sizing/runs.cpp` takes any InputError for too small a size. `rig/sizing/sizing.cpp` asks one run whether a change helps, and rounds a rate that did not grow. `config/text.cpp` cuts inside a character. On slow cores the pool refuses at any size, as in H8.

**Fix.** An event on a server that the least pool lacks is exit 2, as is a `slowdown` with no room for the charge. More of a thing helps only if the whole batch then holds, and a link that is faster than all the traffic is never blamed. Only what grows is rounded. The least pool is put down to the number of servers. A heading is cut between characters.

Slow cores get a size since H8 was mended. Very short runs of a tiny network may not: that is [T11](T11-refusals-after-a-crash.md).

**Test.** `tests/faults/test_size_blame.py`; `sizing.Sizing.BlamesNoLinkThatIsFasterThanAllTheTraffic` and `Trials.RefuseWhatWouldDecideTheSizeByItself`.

**Cost.** None.
