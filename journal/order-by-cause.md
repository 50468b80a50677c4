# Ordering a history by cause

**Problem.** On separate machines `check` compared times from different clocks, corrected by one offset for each life. An ACK follows its second copy by some microseconds, so any drift read as a broken promise.

| Option | Verdict |
| --- | --- |
| Allow for the clocks' doubt | rejected: it hides an early ACK as well |
| Offsets that vary over a run | not built: still an estimate, and a step between two samples breaks it |
| A logical clock in every datagram | not built: 8 more bytes on every packet, and one host that is far ahead would misdate all others |
| A record of every datagram received | not built: heartbeats would fill the history of an idle pool |
| A record of each ACK that a server sends, and of each report that a site sends and its upper node receives | chosen: the histories of `small` grow by 9%, and its servers' by 22% |

The ACK's record names a server whose copy or receipt had arrived. That is kept apart from the pairing, so a mistake in the pairing cannot vouch for itself.
An ACK that names none breaks promise 2 on one clock too, which is stricter than before. Reports are applied by `gather`, so `ranpool history` shows them in its times; the holds' times stay estimates.

Five hosts as network namespaces, with a mock clock for each and time stretched 20 times. None of these runs lost a block.

| Clocks | ACKs | "before two copies", 0.3.0 | now |
| --- | --- | --- | --- |
| Each swings by 150 us | 5,960 | 4,618 | 0 |
| The same, and a server reboots | 5,960 | 4,563 | 0 |
| A server steps back by 2 ms | 7,500 | 1,435 | 0 |
| The site steps ahead by 2 ms | 7,480 | 2,009 | 0 |

## A power loss on a slow disk

A history was taken to lag its node by 40 ms at most, or until another node last heard it. When all hosts lose power, the others' facts are old too, and a slow disk lags by any time.
With the upper node's history 140 ms behind, 0.3.0 called 198 slots aired and never submitted, and 381 delivered blocks lost. A life's end is now known only from a node that went on listening, and otherwise lies before its restart. The same run now passes, with 695 slots and 1,417 deliveries unverified.

## What still rests on clocks

Whether a holder had been dead for 50 ms, for a block that was first sent earlier than that. And whether a missing record may lie in a part of a history that was lost, which allows for the measured doubt, and is counted as unverified.
