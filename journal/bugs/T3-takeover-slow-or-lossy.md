# T3: takeover takes over 300 us, and loses soft state

**Status:** open: a takeover can still take over 300 us behind a full port, a swamped single core, or a stall of the host. Its wait for a core, and five losses of soft state, are mended

**Found by** a model that played 50 crashes of 0.3.0 at true time.

**How it showed.** 8 of 50 takeovers took up to 498 us, and 6 of 975 soft buffers were lost. In 0.7.0, 33 of 150 took over 300 us.

**Cause of the time.** After 200 us of silence, the heartbeats and then a shard each waited for a core, and every core could be in a long step. The shard then read up to 50 us of backlog before its turn.

**Causes of the losses.** A model printed the attempts of every lost buffer, and found these.

1. A standby that had stalled dropped the plans and samples that it read late. It fetched them only when the retransmission was planned, by when the owner was dead.
2. A standby forgot its soft state when told of a pass, though the copy had gone to another server and the ACK was late. This was seen once, live, and the cause was inferred from that trace.
3. Only the owner had the code blocks that had passed, of a block that is decoded in parts.
4. On a short fibre, an owner that had just restarted asked for the samples before the standby had closed their slot.
5. A survivor with the time to decode a first transmission whole did not look for the parts that had passed. It now goes on from them. That costs a look-up for each entry of a plan, and one more attempt if the site has dropped those parts' samples.

**Fix.** [Steps have breaks](../breaks.md), which also has the figures and costs. A late plan's samples are kept, soft state is forgotten only beside a copy, each part's progress goes to the partner, and a plan first closes the slots whose deadline is over.

**Tests.** `cases.sim-server-takeover-behind-slow-blocks`, `live.RuntimeTest.TheOnlyCoreGivesAHurriedPartItsTurnInTheMiddleOfAStep`, and in `server`: `RealDecoding.AStandbyThatStalledThroughASlotStillHasItsSoftState`, `RealDecoding.SoftStateOutlivesAPassThatLeftNoCopyHere`, `RealDecoding.ARestartedOwnerGetsSoftStateThatItAsksForJustAfterTheDeadline`, `InParts.ProgressOutlivesTheOwner` and `SlowOwner.ASurvivorThatCouldDecodeTheWholeBlockGoesOnFromItsParts`.

**What is left.** The dead server's last heartbeats may wait in the queue of the survivor's port, and silence begins only after them. The marked case `sim-server-takeover-behind-a-full-port` takes up to 450 us. Heartbeats would need a priority of their own in the switch, or admission would have to leave ports without a queue.
Over DPDK a packet is dated when it is read, so the first cause is not mended there. Nothing was played at true time.

**Tried.** Heartbeats of their own on every server changed nothing. A `pool.silence_us` of 150 or 100 made takeovers faster, but 4 and 15 times as many blocks were decoded twice in a full pool.
