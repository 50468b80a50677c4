# C12: stalls of 40 to 60 ms fail tests that want slots on time

**Status:** mended

**Found by** a model that played the live tests on an overloaded machine, and then with all of a test's processes stopped for 60 ms about every 2 s.

**How it showed.** `namespaces.UdpByMulticast` was 88.9% on time in one play of 16, and every late slot was the rig's. The stalls failed both `namespaces.ReceiveOffload*` and `launch.RunTest.DamagedAndMisrouted...`.

**Cause.** The tests were wrong, as in [C7](C7-stall-fails-an-on-time-test.md). At a stretch of 25 a deadline is 50 ms, and `ReceiveOffload*` want 99.9% on time. At 100, a stall of 25 ms makes slots rig-late, and the `launch` test allows four.

**Fix.** `namespaces.*` stretch time 100 times, but for `FaultsOfTheSwitch`, which judges no lateness. Their killed server stays down for 6 ms of air time, which its start used to take by itself. The `launch` test stretches it 200 times. Workloads, seeds and assertions are the same.

**Test.** Those. `namespaces.*` pass with the same stalls. With stalls of 40 ms the `launch` test failed 3 plays of 6, and now none of 16.

**Cost.** About 100 s for `namespaces.*`, and 12 s for each build's `launch.*`.

**Left.** Stalls of 60 ms every 2 s still fail the `launch` test, and nothing here outlasts a pause of seconds. The short stalls also fail `package.outside` and `docs.operations`, which want exit status 0. By their counts of late slots, they bear about 0.5 and 0.3 s of stalls in all.
