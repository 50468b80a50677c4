# When a server is ready, and when a drain is done

**Problem.** Five outages had one cause. A node said "go on" to the operator from what it had done itself, or after a time, and the site had not followed.

| Bug | What stood in for the site's word |
| --- | --- |
| [H2003](bugs/H2003-new-server-waits-for-the-store.md) | A server was ready once it had heard any peer |
| [H2307](bugs/H2307-crash-just-after-a-drain-needs-the-store.md) | A server had drained once its blocks were handed on |
| [H2901](bugs/H2901-rolling-restart-unknown-to-the-upper-node.md) | Half a second, after which a draining server dropped a site that stayed |
| [H2602](bugs/H2602-drain-just-after-a-cut.md) | An answer to the heir that was up to 250 ms old |
| [H2902](bugs/H2902-stall-in-a-waiting-drain.md) | An upper node had drained once it held no site |

**The rule.** A server is ready, and a drain is done, only when each site that runs has confirmed the new roll or answered its new upper node. Otherwise the node waits and names the site. `node/awaited_site.h` has the gauge and the one sentence that the log, `/readyz` and `drain --wait` all show.

## Servers

A server asks each site's upper node whether the site holds a roll that has it. Once it has handed everything on, it asks the opposite, and that question makes the upper node send a roll without it. The ledger's roll keeps the server until the map says that it has drained, so a drain that is called off needs no turn in the store.

| Option | Verdict |
| --- | --- |
| Wait until the site has *closed* a roll without the server | Not built. Closing needs the application's sync, so a stalled application would stop every drain. H2307's own test stalls it |
| Wait until the site *holds* that roll | Chosen. It can then take no ACK from that server, which is all that the withdrawal of its warrant was for |
| The site strikes the server by itself | Not built. It would need no upper node, but only an upper node can put a server back. A rolling restart while that node is away would strike them all |
| Drop the server from the roll on its `HandedOn` | Not built. A late copy of that message would take a serving server out. The question has a round, and is repeated until it is answered |
| Ask only the upper node | Not built. A DU that is off has no upper node either, so its silence would either stop every rolling restart or pass for a yes. So a server asks the site too, when that node is silent or does not hear the site |
| The follower writes the awaited site into the map | Not built. Each change would be a version of the map. The command reads the node's `/readyz` instead, and points to the log if it cannot |

**Where a time remains.** A site that is off must not stop a rolling restart, and only silence shows that it is off.

- For readiness, a site is absent if neither it nor its upper node has said "not yet" for 50 ms. The server goes on asking, and stops being ready if the site turns up with an old roll.
- For a drain, the upper node says that it has not heard the site for 100 ms. A site that sends the server plans holds the drain up in any case.
- If the upper node itself is away, no roll can change, and the drain ends once the sites have moved. To wait would forbid a server's maintenance for as long as the one upper node is down, which is what the handover of blocks was built for. The price is H2307's old window, for a site that crashes before that node is back.

**Wrong guess: 50 ms of patience for a dead upper node is harmless.** `Drain.TwoOthersHoldEveryBlockAtTheMomentOfLeaving` then no longer saw its planted bug, since repair made the copies meanwhile. So the wait would have hidden a broken handover from the tests. The server now asks from the start of its drain, and does not wait for a node that has been silent for 25 ms by its end.

**What was given up.** A faulty site that sends plans and never moves now holds a drain up until the operator acts ([H560](bugs/H560-a-site-holds-up-a-drain.md)). Before, it was dropped after half a second, and so was the healthy site of H2901, since a server cannot tell the two apart. The operator gets the name, and can stop or remove that site.

## Upper nodes

A knock carried one bit, "somebody has this site". It now carries the term, and a holder names its term only after the site has answered it in that term. The site repeats the highest that it has heard. So the draining node learns from the site itself that the present holder reaches it, and neglect is counted from the takeover, without the 250 ms for which the old holder's bit lasted.

A draining node waits for every site that answers it, and not only for those that it had. That needs no memory, so it also holds after a restart. It takes a neglected site back, even after it has drained, since it is then the only node that can serve it.

A site is absent after a second of silence. With the 250 ms of an answer, the stall of 400 ms that was reported would have passed for an absence. A longer stall still does, and the site is then served only if the drained node still runs.

## What it gains and costs

All figures are simulated, on seeds 1 and 2 of each case.

| Case | 0.7.1 | With the rule |
| --- | --- | --- |
| A rolling restart that the upper node does not learn of: PRBs refused | 84% and 89% | 0 and 0 |
| The draining upper node stalls for 60 ms: the site's blank slots | 60% and 60% | 19% and 19% |
| The site stalls for 400 ms in that drain: its blank slots | 75% and 75% | 20% and 20% |
| `scenarios/rolling-restart.yaml`: refused, missed and blank | 0 | 0 |
| The same: datagrams | 660,714 and 665,358 | 661,130 and 665,753 |

The blank slots that remain are the site's own stall, and about 0.45 s until it counts as neglected. A drain of one lightly loaded server took at most 20 ms, against 16 ms, on one seed and in steps of 2 ms.

With the rule alone, none of 2,900 `ledger` schedules failed, and none of 1,200 of the kinds `faults`, `disasters` and `stale`. The models in `tests/model` leave out drained and added servers, so they say nothing of it.
