# Counting the downlink that did not air

**Problem.** A throttled site lost a fifth of its downlink while `downlink_blank` stayed 0, since an upper node asked its sites only if its application wanted to know. A dead upper node's slots were counted by nobody. No alert read the downlink.

No single node knows all of it. Only the upper node knows which slots had data, and it cannot count while it is dead. Only the site knows what aired, and it hears nothing of a slot that is lost whole.

| option | why not, or what it gave |
| --- | --- |
| The site counts slots of which it saw a part | not built. It misses a slot that is lost whole, shed or never encoded |
| An alert subtracts the sites' `slots_aired` from the upper nodes' submissions | not built. Scrapes of different nodes differ by more than the thousandth that matters, and a dead node has no samples |
| Servers count the submissions that do not come | not built. A site changes servers, and each would count the others' time |
| The upper node always asks, and its question says which slots it has handed in (chosen) | a question and its answer for each site every 8 ms, which is 7,500 a second each way for 60 sites |

The question has a bit for each of the last 64 slots, so any one of about four questions tells of a slot, and a stall of a few slots is counted exactly. The site judges a slot 64 slots later. A slot that reaches it through a server counts as handed in too.

There are two counters and not one. A site cannot know which of a dead upper node's slots would have had data, and a site that is cut off is counted at both ends, so their sum would mean nothing.

The exchange is read before anything else at both ends, and nothing else is made of it. Otherwise a site that heard only these questions would never think itself cut off, which is what makes it ask whether it has been removed.

**Limits.** `downlink_blank` is by upper node, so it does not name the site. The alert compares it with a thousandth of one upper node's share of what airs, so a fifth of one average site in 60 is three times the threshold, and a site with under a third of the average load can lose a fifth unseen. A site judges nothing for 32 ms after it starts or stalls. Its count can include the last 8 ms of empty slots before its upper node died.
