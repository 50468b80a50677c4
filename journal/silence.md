# Silence is no proof

The horizon and the survey below have since made way for [views](views.md), which do fence.

**Problem.** At 0.2.0 the office could split, a site be served by the half that its upper node could not hear, and reboot before the split healed. The upper node took servers that it had not heard
lately for gone, ended the users with no gap, and dropped their blocks when the holders returned: 1,101 of 3,543, with no word to anyone. The fault search never met it, since its partitions did not give both sides a pair
and no node changed sides. With such splits drawn, the old rule fails 4 of 2,000 schedules.

From the upper node, two dead servers and two that serve beyond a split look the same. So the proof must wait for them. But a site was welcomed only once its old users had ended,
so any two dead servers in a pool of forty would then keep every rebooted site out of service.

## Who waits

| Option | Verdict |
| --- | --- |
| The site waits | kept for applications that have one cursor a place, as all written for 0.2.0 do. It is safe, and now logged |
| End the users after a time, with a gap of unknown length | not built. It throws away blocks that two running servers hold |
| Welcome the site, and hold the new users' blocks until the old have ended | not built. They would be acknowledged and not delivered, until the memory was full |
| Fence: a site may not use a server that its upper node has given up | not built. Failover would then need the upper node, and copies go to spares that the site never names |
| Set the old user aside, with a cursor of its own | chosen. The application saves it, since only that makes its late blocks come exactly once |

Setting aside decides nothing, so it may follow a timer. Three things were found on paper:

- The new users' reports say that all is safe, and know nothing of the old ones. They must not move the horizon until the old ones' ends are synced.
- The reference application overwrites its cursors in place, and a torn write could move a place on without its orphan. The orphans' cursors are now synced first, and count only once their place has moved.
- A wait may last for days. Asking for every place would be 10,000 questions a site in each round, so it asks for one until that gets its proof.

## Restarts in turn

A server counts as harmed if it has restarted since the site last said that all was safe. While a site had no power that time stood still, so a rolling restart gave all of its users a false gap.

| Option | Verdict |
| --- | --- |
| A drained server leaves its word on its disk, for its next life | not built. An old copy of the disk would give that word falsely, and the search restores old disks |
| It tells the upper node as it leaves | not built. It may return to service, or start and die again, beyond a split |
| The same in its state file | not built. It does not outlast the reboot that most drains are for |
| A survey: while the site is silent and a server has restarted, all list their blocks of it. If at most one domain is harmed and each block shows in two, the horizon moves | chosen. It keeps no state on disk, covers crashes too, and is one question a server |

Its limit: a restart while another domain is dead is not forgiven. The orphans then wait aside, and get a gap of unknown length if the dead server is removed or comes back empty. That may be a false alarm, and is never a silent loss.

## What the search found next

| Fault | Cause and cure |
| --- | --- |
| Seed 603053: a site had no ACK for 128 ms | The servers' memory was full of orphans' blocks, so only blocks at their marks could pass. The site's plan had shrunk to one entry, which went to the block that had waited longest: one above its mark. After a refusal for memory it now plans only blocks at their marks. Doing so for a fixed 4 ms raised bystanders' refusals from 0.25 to 0.70%; until the next ACK, to 0.26% |
| The unpaced baseline never drained | A site's burst overflowed the switch. Every block has a part in every datagram, so all were lost, and were sent together again for ever. A site whose samples get no answer for more than 8 slots now halves its plan |

On b7ad3f7, 20,000 fresh disasters (seeds from 2,000,000; 92,426 reboots, 10,872 power cuts) broke none of promises 1 to 4 and left no user stuck. In 7 a site got no ACK in the closing surge of 40 ms,
and was served after it: 2001987, 2002961, 2005817, 2007981, 2009096, 2014588 and 2017721. Their refusals are admission's, and none decodes a block again. They are not mended.

## Not mended: old state written into the same file

A site whose state is overwritten in place with older contents, in one boot, is found out by its history, its upper node or any server that answers. If all of these are gone too, it uses numbers again.

| Option | Verdict |
| --- | --- |
| End the users whenever the roll call has no proof | not built. A crash of the radio unit during a power cut of the office would end users that had lost nothing |
| Compare the file's change time with the last slot recorded in it | not built. A step of the clock or a `chown` would throw the third copy away |
| A second witness in shared memory | not built. It only moves the assumption: a restored virtual machine brings back both |

## The store's ceiling

Each shard's store could grow to twice `held_mb`, so 16 shards to 32 times. Now that ceiling is the host's. Copies are not held to `held_mb` itself: the survivors of a crash must take the dead server's share,
and a copy that is refused after the grant is a late slot. The last 32 MB are for blocks that a stream waits for.

## A replay is no proof either

In 15,000 fresh disasters, one lost a block without naming it (seed 98108476): all four nodes rebooted while the fronthaul replayed datagrams that were 2.56 s old. The new upper node had not seen the site's old life,
took its old reports for news, and moved the horizon to the present, after which both servers seemed unharmed. 0.2.0 does the same. A report now moves the horizon no further than its own slot.
A site whose clock is behind only makes servers seem harmed for that much longer.
