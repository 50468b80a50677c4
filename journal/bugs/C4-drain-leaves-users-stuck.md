# C4: a live case on a noisy host ended with users stuck

**Status:** open: two likely causes are mended, but the failure was never reproduced

**Found by** CI, on 16f391b. Models looked for the cause.

**How it showed.** `cases.live-server-backlog-ends` said "DATA LOST" of 77 acknowledged blocks, which waited behind blocks that were never acknowledged. The rig was late in 27% of the slots. Ten more plays lost nothing, and nor did three on four overloaded CPUs.

**Cause.** Not isolated. The drain gave up after 0.3 s without progress, even if a node had not run in that time (C3). And a block that is decoded in parts lost its progress with each job that was dropped, or cancelled by a partner's hedge (H9). A noisy host raises the learnt cost, so that wide blocks are cut, and it drops jobs too. Such a block could then wait for as long as the noise lasted.

A slow spell that has ended does not explain it. On the test stage, which drops no job, jobs took 8 to 64 times their table's time for 0.3 to 1 s. Then one block of 273 PRBs was sent to the idle pool.

| servers, and the spell | until its ACK, before H9's fix | after |
| --- | --- | --- |
| Two cores at MTU 9000, as in the case; up to 64 times | at most 10 ms | at most 10 ms |
| One core at MTU 1500; 8 times | 182 ms | 46 ms |
| Two cores at MTU 1500; 20 times | 246 ms | 222 ms |
| One core at MTU 1500; 20 times | 301 ms | 266 ms |

So with small packets a very slow spell can hold a wide block for about 0.3 s, while it is decoded in many small parts, but not with the case's settings.

**Fix.** Those of [C3](C3-stall-spoils-a-run.md) and H9. CI also plays the true-time cases with nothing beside them.

**Test.** `server.InParts.ProgressOutlivesAJobThatIsDropped` and `server.SlowSpell.AnIdlePoolSoonDecodesAWideBlockAgain`. None is marked. The failure came once, from the noise of a real host, and neither replays nor slow spells on the test stage have brought it back.

**Cost.** None of its own.
