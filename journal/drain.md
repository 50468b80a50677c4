# Draining a server

**Problem.** Failover already made a kill cheap: a rolling kill of Kestrel's 40 servers missed no uplink slot. But it blanked downlink slots,
refused blocks ([figures](#rolling-restarts-with-010)), and left blocks with one holder for over 3 ms, so that an upgrade spent the one crash that
two copies allow, 40 times.

| Who moves the sites | Verdict |
| --- | --- |
| Sites read the server's entry in the map | not built: the server could not tell when every site had read it, and a site cut off from etcd never would |
| The server stops answering, and sites fail over | that is the kill above |
| One flag in the echo that the server sends anyway | chosen: the server sees the result in the plans, and needs nobody's map but its own |

| Who secures the blocks | Verdict |
| --- | --- |
| The partner repairs early, and says when it is done | not built: the two may disagree on who is paired with whom, and the partner may be leaving too |
| Count the receipts that the server already has | not built: two servers that leave together would each count the other |
| Ask afresh about each block; only a server that is not itself handing over answers | chosen: whoever answers begins later, so no cycle can form |

Peers needed no new state. A server that is handing over says that it hears nobody, which already keeps copies and link reports away.

A drain now also waits for [each running site to confirm it](confirmed-changes.md).

**Wrong guess: a new life has nothing to hand over.** The first version let a server that restarted under a drain order stay silent. The
search broke it in 3 of 1,500 schedules: in a pool of two, that empty server was the only place for its partner's repair, and the
partner's crash 30 ms later lost acknowledged blocks. A new life now takes every step again. With the wait for other holders switched off
(`planted_bug: leave_at_once`), the search finds the loss in 9 of 1,626 schedules.

**Left as it is.** Kestrel's drains still cost 29 refusals and 3 blank slots. In a shorter run with three drains, the only refusals fell in the slot
in which server-0, the root of the dealing tree, came back. The likely cause is that servers switch dealer as they hear it, so that for
one slot the spare bytes are in two pots. Switching at an announced slot would need a field in every heartbeat.

**Live, on a busy machine.** At a stretch of 6, on six cores shared with other work, four of five rolling restarts missed 0.5% to 10% of their
slots, in three of them mostly with the rig itself late. Of five runs without drains, one missed 9% and the rest almost none. That does not separate the
cost of starting a process on shared cores from the machine's noise. At a stretch of 20 neither kind missed any.

## The map

| What the map holds | Verdict |
| --- | --- |
| Each site's list of servers | not built: every table on the slot path is sized by a server's sites and peers, and would have to change under traffic |
| A state for each node, over a placement that the configuration fixes | chosen: the slot path reads one word a slot. The price is a fixed maximum, and no rebalancing |

etcd's watch only says when to read again. Nothing parses its events, so a compacted revision, an expired token and a dropped stream all
end the same way, in a fresh read. The file is polled, since a user gets 128 inotify instances and a machine may run 240 sites.

## Rolling restarts, with 0.1.0

Rolling restarts, simulated with `ranpool simulate`. No uplink slot was missed in any of them:

| Pool | Each server is | Admitted slots | Refused blocks | Blank downlink slots |
| --- | --- | --- | --- | --- |
| `scenarios/rolling-restart.yaml`, seeds 21 to 23 together | drained | 279,165 | 0 | 0 |
| | killed | 279,149 | 58 | 17 |
| Kestrel, 40 servers, one every 50 ms, seed 11 | drained | 1,902,481 | 29 | 3 |
| | killed | 1,902,421 | 267 | 102 |

A drain is not quite free at Kestrel's size: when a server that deals out the link returns, a few blocks can be refused in that slot.

Live at true time, with `--set time_scale=1 --set pool.cores_per_server=3` on seeds 9731 to 9733, the three rolling restarts missed no slot, refused no block and left no slot blank.
