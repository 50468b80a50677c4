# Catching up after lost state

**Problem.** At 0.1.0 a site that rebooted numbered its blocks from 0 again, and the pool acknowledged them and dropped them as duplicates: 1,696 acknowledged,
195 delivered. A node whose life number went back was ignored for good. A user with a lost block stopped for ever.

## Incarnation numbers

| Option | Verdict |
| --- | --- |
| From the clock | rejected. 32 bits give 0.1 s steps for 13 years, restarts can be closer than that, and a clock can go back |
| Ask the peers at start | rejected. A peer that is cut off then would later take the new start for the old life |
| A random boot number beside the life, and any peer corrects one that it has seen | chosen. It used three spare bytes of the envelope |

A life that *repeats* is worse than one that goes back: peers go on counting copies on a server that has lost them. Only the boot number shows it.

## Which generation a site starts with

A fresh site cannot tell its first start from a reboot. Always starting a new generation is the simplest rule, but 0.1.0's programs expect generation 0.
So generation 0 needs a witness that has run since before slot 0. The first witness trusted its own clock, and the search found a rebooted upper node whose clock had gone
back before slot 0 (1 schedule in 1,500). Now another node's clock must have agreed.

Old state cannot be told from a crash by looking at it. The state file carries the kernel's boot id, which settles reboots. The first design then asked only the upper node whether it knew
of a later block. The audit restored a copy while the upper node was away, with every server alive, and 44 acknowledged blocks were lost in silence. The search could not find that, since its
sites always forget. Now the file also carries its own inode and birth time, so a copy is as a reboot, and every join asks the servers how far their numbers go. It waits only 20 ms for silent ones:
a site that has its memory may be the last copy of what they lost.

## Proof that no copy is left

Asking every server is proof, but then one dead server keeps every rebooted site out of service. A block has two holders in two domains, so one silent domain can be excused, if
no other server has restarted since the block could exist. The site's reports say since when that is.

What failed, each found by the search:

| Rule | Fault |
| --- | --- |
| Servers say how long they have been up, and the site how old its oldest attempt is | An upper node whose clock stood still took restarted servers for unharmed, and ended a user without naming its loss. Now it compares only the order in which it heard things |
| A site of which there is no trace needs only two answers | 3 in 4,000 schedules named blocks as lost that a restarting server had in its spool. Now it needs the usual proof, or a second's wait as well |
| A restarted upper node, with no report from the site, trusts only servers that have run since before slot 0 | Found by reading, since every simulated server has. In a pool that has been upgraded once none has, so a site that rebooted with its upper node waited for any dead server. Now the upper node vouches for each server's life, and the server remembers that |
| The rig's users came and went while their site was joining | Users of generation 0 left a second time |

What was still wrong with that proof at 0.2.0 is in [silence.md](silence.md).
