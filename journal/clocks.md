# Correcting clocks

`clock-steps.md` has what came later: large steps, and no limit on the sum of corrections.

**Problem.** A server whose clock was a few slots out ignored every plan and stood aside, and nothing said why. One that was less far out
kept its sites and worked to the wrong deadlines.

| Option | Verdict |
| --- | --- |
| Use the delays in plans and echoes | not built: only an owner gets both directions, and a server that is far out gets no plans to measure by |
| Correct inside the node | not built: the runtime dates histories and drops late jobs by its own copy of the clock |
| A ping to five sites every 20 ms, and a step through the runtime | chosen: 250 round trips a second for a server, read only after a datagram has failed to parse as traffic |

The usual estimate, half the difference of the two delays, is wrong by half of any one-sided queue, and a surge makes such queues. The two
bounds hold whatever the delays, so the clock moves only when they prove it wrong. The price is that offsets below the fibre's delay stay.

**What it broke.** `ranpool gather` finds offsets from the least delay between two processes. Datagrams now carried corrected times while histories
kept the host's, which would have put its estimate out by up to half the offset. No test had a wrong host clock; reading the code showed it. Each
process now records the most that it added, `gather` takes that out, and `tests/rig/operate/wrong_clock_test.cpp` runs two hosts 7 ms apart.

**What it costs.** A server follows its sites, so in a pool with one site, that site's wrong clock can make every server stand still for up to
20 ms, and repair waits as long. The fault search now allows for that when it spaces crashes. Making a server that is far out refuse copies too
was rejected: sites' clocks would then have decided whether a block gets its second holder.
