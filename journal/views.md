# Proof by views

**Problem.** The upper node's proof that no copy of a block is left lost data in each of three releases, and each time got one more rule. At 0.3.0 an upper node that could not reach the pool map
dropped 1,657 to 2,031 acknowledged blocks in each of four cases and exited with 0, and a replay with a slow clock dropped 112. The root was the same each time: the node that had to vouch
took no part in the thing, and inferred it afterwards from when it had heard what, and from a `removed` flag with no version.

**Choice.** Permission is written ahead. The upper node saves the map with the cursors, gives each site a numbered view, and the site enforces and closes it. [Guarantees](../docs/guarantees.md#3-order) has the rules.

## What the model changed

The design on paper was checked with Spin (`tests/model/views.pml`): three servers, one block, one removal and one addition, and any splits. With three restarts it holds in 17.3 million states,
and in 7.5 million if the upper node's copy of the map may lag. Each rule, taken away, gives a loss.

| On paper | What was wrong | Now |
| --- | --- | --- |
| "A removal ends only the boot that was removed" | The operator's command knows no boots, and the upper node cannot order a removal against a boot that it never heard | The map dates each node's term (`since`). An added node serves only once the upper node has saved that version |
| A removal is the operator's word | A server that is added and starts with no map does not know that it was added, and a site that never got the narrower view takes its ACKs | The word counts only from a read of the store that began after the blocks in question were acknowledged |
| "Irrelevant if it was out before the view" | A server may be added and removed again between two maps that one life sees | Irrelevant if it has been out *since* the closed version. So servers keep one number, and no set |
| Only the site closes a view | A rolling restart while the site has no power gives every user a false gap | While the site is silent, the servers close it by showing each block in two domains, with the same question |
| | The model found that a removed server which still ran could be counted as the second of those | Its copies do not count, and each needs two on servers in service |
| | An ACK on its way can rest on a boot that has since ended | The question waits out one deadline. This is the only use of time, and it rests on a clock's rate, not its reading |
| | The servers' closing does not bind the site, which may still use the old view beyond a split | It makes a removed server irrelevant only together with a fresh read |

Two cases are outside the model's assertions. A server that is removed but runs with no map can get a spare copy from a sender whose own map is old. That copy is never counted on, and if
both real holders and the site are lost, the gap is named without waiting for it. And if the upper node's copy of the map lags *and* an added server starts with no map *and* the site missed the removal, nobody in
the pool knows of the addition. The loss is then named, since two domains count as harmed, unless the servers had closed the view.
No protocol can tell that run from one in which the server is dead, so it is the operator's part. Refusing `pool add` until every site has closed the narrower view would be sound,
but a copy cannot report that, and one site without power would block it.

The search's operator keeps that part and no more. A spool that returns after `remove --force` is still drawn, and the blocks that it brings back do not count as copies that were left.

## What the search changed

The model has no sites that are added, no drains and no restarts without a map. [The audit's search](audit-views.md) has them, and found no silent loss, but these:

| Symptom | Cause | Now |
| --- | --- | --- |
| A removed server's ACKs were taken | It went on serving a site that had missed the removal | A server whose own map has it out serves nobody |
| Orphans never ended | A drained server that still ran did not answer the question | It answers, and says nothing else |
| A false gap for every user | A spare that joined while the site was dead counted as harmed | It is unharmed until the site has been given a view with it |
| The same, for a site that had never had users | It learnt of its own addition from its first view and joined again, which looked like a reboot | Two fresh joins in a row from one boot end nobody |
| The tripwire fired with nothing lost | A server took a block for acknowledged when it did not know the time, or when the site rejected the other holder | It says so only with the time, and with a map as new as the site's view |

The search's verdict changed too: servers that were added while the site could use them count as harmed, like restarts, since no node can tell a first boot from a later one.

## Options that lost

| Option | Verdict |
| --- | --- |
| Views that name boots, and a site that takes only those | not built. A restarted server would be of no use while the upper node is away |
| A server with no map does not serve | not built. A power cut with the store down would stop the pool, and an old map on its disk is no better than none |
| Write each view ahead to two domains of servers, and not to the application | not built. A power cut of the office forgets it |
| One question a site, answered by a list of all its blocks | not built. After an outage a shard holds some 20,000 blocks of a site, and would walk them every 2 ms |
| Always start at generation 1 | not built. Every first start would name a gap of unknown length for each place. An application with no record and no cursor has never welcomed a site, which needs no clock |
| The first, lazy model, with numbers and messages in flight | 39 million states without an end. Reports and vouches only add trust, so they now arrive at once |

## Wrong guesses

- That the proof would be much shorter. What decides in the upper node went from 486 lines to 476, but the site's view is 90 more, the stored record 46, and the servers' part 34. The fence is a new mechanism.
- That a new site's roll call could ask for every place. At 96 sites of 2,048 users it outlasted the whole run. One entry is enough, since the answer says whether the server has served the site.
- That a slow recovery in an old schedule was the new proof's doing. Its margin was 11 ms in 130, and any change moved it by that much. Asking for a high rate at once gained nothing on six seeds.
  Serving the user with the least left first brought its first user back after 71 ms, and not 131.
