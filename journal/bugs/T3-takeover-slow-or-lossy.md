# T3: takeover takes over 300 us, and loses soft state

**Status:** open: takeover can still take over 300 us

**Found by** a model that played 50 crashes of 0.3.0 at true time.

**How it showed.** 8 of 50 takeovers took up to 498 us, and 6 of 975 soft buffers were lost. Full pools took up to 353 us in the simulator.

**Cause.** Traced in a full simulated pool. The victim's last datagram arrives up to 30 us after its last act, and the silence is 200 us. A shard that has just begun a round then ends it, and takes another to queue the blocks, which is up to 90 us in all.
It takes longer where datagrams queue at a full port, or where all cores are in code blocks of over 100 us, which nothing can interrupt.

**Fix.** None for the time. With the test's scenario, 1 of 28 seeds takes 311 us and the rest 238 to 290. In 2,500 drawn surges, 10 of 1,371 takeovers took over 300 us, and 505 at most, where 0.4.0 has 15. The simulated losses of soft state ended with the fixes of L27 and H9.
At true time, on three seeds of `crashes.yaml`, 41 of 150 takeovers took over 300 us, and 447 at most, against 0.4.0's 22 and 758. After T14's fix, on three other seeds, 18 did, against 31. 1 of 2,508 soft buffers was lost, and more in a surge: see [the costs](../true-time-costs.md).

**Test.** `cases.sim-server-takeover-in-surge` for the soft state. For the time, the marked case `sim-server-takeover-behind-slow-blocks` takes up to 394 us. `sim-server-takeover-early-in-surge` takes 273 us on its seed, and so has no mark.

**Tried.** Heartbeats of their own on every server changed nothing, since servers of eight shards have them already.
A shorter `pool.silence_us` was played on the seven seeds of `sim-server-takeover-behind-slow-blocks`. At 200 us three took over 300 us, at 150 two, and at 100 none. But 4 and 15 times as many blocks were decoded a second time, in a pool that is full, so the default stays.
