# Draining a server

**Problem.** Failover already made a kill cheap: a rolling kill of Kestrel's 40 servers missed no uplink slot. But it blanked downlink slots,
refused blocks (figures in docs/pool-map.md), and left blocks with one holder for over 3 ms, so that an upgrade spent the one crash that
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
