# The pool's lead is saved on disk

**Problem.** After a leap second the pool runs ahead of its hosts, and only running nodes knew by how much. A rebooted office could not tell a site that had kept that time from one that lied. It either [went back](bugs/W909-time-goes-back-beside-one-site.md) or [believed anything](bugs/S569-the-last-site-gives-the-time.md).

While a node is over 20 ms from its host's clock, it writes `NODE.lead` each second. The file has that lead, and the pool's time 5 s from then. It counts only while the node's clock is unset.

- A server or an upper node believes one site whose time lies between its host's and that plus the lead. A majority of sites, or another node of the office, comes first.
- If nobody has the time, each host advises the later of its own and the saved time, but no more than its own plus the lead. Sites take the median, but [never less than their own advice](bugs/W1103-older-leads-outvote-a-site.md).
- A site with such a file waits 16 rounds of pings, about 24 ms, before it does that. The servers can find a site that has kept the time meanwhile.

| Option | Verdict |
| --- | --- |
| Save only the lead, and add it at each boot | rejected on paper. A host that showed 1970, and is right after its reboot, would advise a time decades ahead. A pool could never return to its hosts' time either |
| Use the lead only to judge a site | not enough. A rebooted site can start at its host's time before the servers have heard the one that kept the pool's |
| Keep it in the map's store | rejected. The lead is each host's own, and servers start without the store |
| Save the time always | rejected. It would sync each second in every pool, for the case in which all hosts' clocks go back while all are off |
| The lead and the time, only while they differ | chosen |

**What is left.** A host that loses power within a second of a step has not saved it. If all hosts do, the pool starts at their time. In the simulator that window is 5 ms.

**A wrong guess.** The first live test of a whole reboot hung. Its hosts had been stepped to before slot 0, so every node slept until then. A saved time after slot 0 now ends that sleep.
