# V20: one stall can spend a long loss event's whole budget

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `check` exited with 0 for a 40 ms pause of all servers beside 0.3% loss on `links: pool` for the whole run, which alone makes no slot late.

**Cause.** The checker did not know which packets were lost. It gave each event a budget of late slots, from all datagrams whatever `links` was, to spend at any time.

**Fix.** The switch, live or simulated, reads each datagram that it loses, corrupts or misroutes, and records the site and slot of its plans, grants, samples, offers, copies and verdicts (`rig/network/loss_log`). Loss excuses only those slots.

- Losing half of the packets or more counts as a partition. At 50% on the fronthaul, a few slots were late from the backlog, 3 to 5 ms after the loss. At 90% between servers, they take each other for dead and send no copy, so 62 and 118 late slots of two simulated runs had lost no packet. At 60% there were none.
- Loss that `gather --event` tells of, and that of older run folders, has no record. It keeps a bound, now for each step of the timeline, from the uplink's packets on the links that it names. A stall that makes no more slots late than the loss could have is still excused there, since nothing tells them apart.

**Test.** `tests/faults/test_check_loss_budget.py`, `check.OnTime.LossThatTheSwitchPlayed...` and `switch.SwitchTest.RecordsTheSlotOfADatagramThatLostAPiece`.
Apart from those heavy losses, every late slot had its record in 42 simulated runs (0.3 to 100% loss on each kind of link, corruption and misrouting) and two live ones, stretched 40 times. The new bound still excuses all of 48 runs that 0.4.0 simulated with loss alone.

**Cost.** Two more kinds of record, only in the history of a switch that loses packets, which 0.4.0 cannot read. A simulation with loss has a `history/switch`.
