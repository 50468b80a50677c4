# T18: with a short deadline, wide blocks are late, and a user can be stuck

**Status:** open: short deadlines are mended, but a few overloads of thin ports are still late

**Found by** a model that read the fix of [H56](H56-widest-block-never-granted.md). Another confirmed it in the simulator.

**How it showed.** With a deadline of 920 us, ports of 1 Gbit/s and no fault, 55% of admitted slots were on time. One block missed every deadline, and six acknowledged blocks waited behind it for good.
With ports of 100 Gbit/s, an idle pool was late for whole carriers of two or four antennas (all simulated).

**Cause.** The uplink had 65% of a port whatever the deadline. But a slot's last samples wait in the port, and its copies cross it between the next slot's samples, and both take of W.
The ledger also spreads a block's work over all cores, though one core demodulates it.

**Fix.** Where W is under two slots, the uplink's share of a port shrinks in proportion (`PortShares`). That bounds both a slot's grants and `most_block_prbs`.
`most_block_prbs` also allows one PRB of one stream for each 400 ns by which W is over 115 us. Neither changes anything at the default deadline and distance.

**Result.** Simulated, on 500 drawn pools that prompted neither rule: deadlines of 890 to 2,000 us, ports of 0.5 to 10 Gbit/s, 1 to 4 antennas and loads of 2 to 50%. These figures and those below are from before [V36](V36-short-deadline-cuts-the-rigs-downlink.md)'s fix, with 150 us for 115 and less downlink played.

| | 0.5.0 | now |
| --- | --- | --- |
| Runs that broke promise 5 or left a user stuck | 128 | 1 |
| Runs with a stuck user | 6 | 0 |
| Late slots | 28,595 | 670 |
| Uplink delivered, geometric mean | 1 | 0.71 |

Where W is under 300 us, a site also paces its samples over up to a tenth less than the slot, since a block waits for a round of each holder. On 20 seeds of the wide-block case that leaves 7 late slots of 14, and breaks the promise on one seed in place of two.

**What is left.** That one run has the default deadline, and overloads ports of 0.5 Gbit/s with datagrams of 9,000 bytes. It was not traced.
With ports of 100 Gbit/s, 3 of 300 pools still break the promise, against 21. They have several antennas, half load and a deadline of at most 950 us.

**Test.** `cases.sim-admit-thin-ports-short-deadline` and `cases.sim-admit-wide-block-short-deadline`. `sim-admit-jumbo-frames-on-thin-ports` and `ru.Latch.AStandbyWhosePortIsFullTakesBackTheOwnersGrant` are for the standby's port. `sim-admit-small-packets-short-deadline` is for the rounds. `sim-admit-thin-ports-two-antennas` is marked as open.

**Cost.** At the shortest deadline a port carries a fifth of the uplink that it did, and a block has at most 212 PRBs, divided by its streams. The whole carrier needs a W of 225 us for one stream, and 552 us for four. The FAPI end refuses wider PDUs with their cause.

**Tried.** On 300 other pools, of which 85 failed, a port that shrinks only below a W of 500 us left 13 failing, and below 800 us one. With 300 ns for a PRB, 6 of the pools with fast ports failed.

**In 0.7.1.** Each owner booked only its own port, so several overfilled one standby's. That delayed echoes, and sites moved and piled up. [The standby now refuses](../bounds-at-the-sender.md) what its port cannot bear. The case broke the promise on 13 of 16 seeds, and now does on 1 of 40.

Of 60 drawn overloads of ports of 0.5 to 2.5 Gbit/s, six broke it with 20 late slots, and now four do with 6. They were not traced. An owner's first block and a standby's first site may still be of any size.
Of 60 drawn pools with several antennas, half load and deadlines of 890 to 950 us, 19 broke it and 14 still did, all with an MTU of 1500. Small packets make a shard's rounds longer, and a busy shard then waited up to 100 us between them. A block needs three rounds, and had 275 us in all.
The wait is now at most a fifth of that time, but never under the usual 60 us. The case broke the promise on 17 of 20 seeds, and now has no late slot on them. It carries as much, and deadlines of 1,115 us or more are not affected. The 60 pools were not played again.

Sites can still move and pile up behind thin ports: one of 70 seeds of `sim-admit-jumbo-frames-on-thin-ports` had 62 late slots.

**After 0.7.1.** The marked case breaks the promise on 1 of its first 180 seeds, which it now plays first. Nothing was built for it.
