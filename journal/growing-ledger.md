# A ledger with no bound

**Problem.** Up to 0.7.1 a site's ledger had 65,536 entries, and erased its lowest beyond that. A copy from below that floor came again, flagged as a possible repeat ([W1304](bugs/W1304-full-ledger-forgets-ended-users.md)). That was thought to take an old disk. Then a model showed it by crashes alone: each restart of a site that lost its users took an entry for every place, so 16 of them filled the ledger of 4,096 places. A server that starts offers all that its spool files still have, and thousands of blocks came twice.

| Option | Verdict |
| --- | --- |
| Forget later, by a larger bound | It only moves the fault. No bounded ledger that never stops can be right |
| Forget once every server has said that it holds no such copy | One dead server would stop the site, and an old disk could still bring one back |
| Let a server remember which spooled blocks were confirmed | It saves work, but an old disk does not remember. Not built here |
| No bound | Built. `make_room`, `erase_lowest` and `fold_digests` are gone, and no entry is ever erased |

A ledger that had forgotten keeps its floors, which an import makes too. So it flags exactly the copies that it would have flagged, and no new ones.

## Idle places

With no bound, an entry for each place and reboot is 256 kB a reboot at 4,096 places, nearly all for users that never sent. Each such user still needs two calls: a vacancy, so that a later life ends it, and its end.

| Option | Verdict |
| --- | --- |
| Join an end to the one before it, if they touch | They seldom do. A reboot gives all places one generation, above the busiest place's, so the others skip some |
| One line for the site, with the place that its ends have reached | Not built. Ends do not come in the order of places, and every query would need a second path |
| Join across the skipped generations, and erase the vacancy | Not built. It is a third call for each place |
| Join across them, and leave the vacancy until the place needs another entry | Built. An idle place keeps two entries for good, and the calls are as before |

The joined end also covers the skipped generations. Nobody had those, unless the ledger has gone back. So nothing is joined across them while it is behind, or over any user that the node has heard of. A copy of such a user that turns up only after the `accept` and another reboot comes as `recovered`, with no gap before it.

**A wrong guess** was that this covered crashes too. A run of the same script with 70 crashes and reboots ended with 299,067 entries. If a site keeps its memory and its MAC forgets its users, they are not orphans: each leaves, with a span that lists the new run's copies of it. Five such crashes took 23,225 entries, and five reboots 9,247.
Such a user's span is now `kIdle`, and the place's next end folds it into the one before. To end it as an orphan at once would have let a copy with no ACK, still on its way, come in doubt. Now that takes an old spool and a further restart. The five crashes then took 11,670 entries. Those are two for each place, and the busy places' own.

## The search

Spans were a list that each block walked. They overlap, since one that lists unacknowledged copies lies over its user's others. So `SpanList` sorts them by their first numbers, and keeps the furthest end so far beside each, which rises and can be bisected. The search gallops from the end, where the busy span is.

## Applications with fixed room

`most_entries` was a promise that keys stay below it, so it stays. Beyond half of it the node raises a ticket. At all of it the call that needs an entry throws before the application hears of it, so the holders keep the block.
The default is now no limit. Keeping 65,536 would have stopped every application that keeps a map and never thought about it, at the first long backlog in doubt.

**A wrong guess** was that the reference application needed no change. It had 1,024 entries and 16 for each place, and relied on folding for any backlog in doubt. Its memory must outlive a crash, and so has a fixed size. Its sites now share that room, and 131,072 entries more.
Keeping digests only for a run's last 64 numbers would be safe, since a successor resends no others. It was not built: it brings erasure back, and still takes 64 entries for each place.

A `DurableApplication` writes its ledgers whole at each checkpoint. It now waits until the log is at least as long as they are, so they at most double what it writes.

## Measured

All on a 32-vCPU virtual machine that other builds kept busy.

| | 0.7.1 | no bound |
| --- | --- | --- |
| Real processes at stretched time: 4,096 places, 20 reboots, and then an old spool | 134 blocks came twice | None did |
| The script that found it, with 20 crashes of the site and two of servers | Thousands came twice | 0 of 12,504 |
| The same with 70 crashes and reboots, before `kIdle` | Not run | 0 of 22,894 |

A staged upper node was started on a made-up ledger of eight places, twice for each size. The times are the process's CPU time, and include the test's own work.

| Entries | Start | Heap | An old copy, with the stage's datagram |
| --- | --- | --- | --- |
| 65,536 spans | 23 and 32 ms | 11 MB | 4.5 and 5.8 us |
| 1,000,000 spans | 597 and 638 ms | 169 MB | 6.1 and 7.1 us |
| 1,000,000 digests | 819 and 913 ms | 210 MB | 7.0 and 8.7 us |

A million entries are 120 reboots of a site whose 4,096 places all send in each run. No function had over a tenth of the profile. The reading is on the node's one thread, so a takeover of such a site would hold its other sites up for that long. That is left as a limit.
