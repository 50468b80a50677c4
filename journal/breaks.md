# Breaks in long steps

All figures are simulated.

## The problem

A takeover needs a round of the heartbeats, and then one of each shard. Each waited until some core had ended its step, which has no bound ([T3](bugs/T3-takeover-slow-or-lossy.md)).

## The options

These are the worst takeovers on the 24 seeds of `sim-server-takeover-behind-slow-blocks`.

| Option | Worst | Cost |
| --- | --- | --- |
| None | 374 us | |
| One core of eight takes no jobs, tried on 0.7.0 | 243 us, from 413 | 15% of the uplink. Servers of one or two cores cannot do it |
| Breaks | 236 us | 85.7% of PRBs refused, against 85.8 |

Work reports its cost as it goes: after each reception's estimate, each downlink block, and each 15 us of the tunable decoder. After every 15 us the core takes overdue heartbeats and hurried shards, and then goes on. No kernel has changed, so the longest piece is one estimate, one downlink block or one LDPC code block.

Four of six slow takeovers in drawn surges stayed slow, since a shard read 50 us of backlog before its turn. Cutting the read of every hurried round to 10 us mended three. But small servers also hurry their shards to read heartbeats, and `sim-admit-overload-both-ways` lost 5% of its uplink on eight seeds.
So only the round after news of a peer is cut short. That mends two of them, and costs about 1% on four of those seeds.

## What each change costs

These are 93 drawn surges with 113 crashes. Each row has the changes above it.

| Change | Mean share of PRBs refused | Soft buffers lost, of about 1,410 |
| --- | --- | --- |
| None | 27.25% | 6 |
| Breaks and the short read | 27.29% | 6 |
| T3's first three fixes of soft state | 27.29% | 1 |
| Those of T854, H762 and T215 | 27.24% | 3 |

With cores that stall 30 times a second, 19 of 1,809 soft buffers were lost before T3's fixes, and none of 1,740 after. With blocks in parts it was 94 of 389, and then 3 of 335.

Carriers a core were not measured: the simulated search did not end on a swamped host. Live, each break reads the clock and each shard's flag, which the simulator does not charge.
