# A saving counts every host

**Problem.** `size` set the servers alone against a box at each site ([W3706](bugs/W3706-savings-leave-out-hosts.md)). But a pool still needs a host at each site, for the MAC, the compression and the third copy, and a host for each upper node. An operator's sheet showed a saving of 72% that left out 40 hosts.

| For a host with no price of its own | |
| --- | --- |
| Count it as free | the old wrong answer |
| Give no total | right, but a user who has given a box's and a server's price gets nothing |
| **A site's as a box, and an upper node's as a server** | chosen. It errs against the pool, the page says so, and four options replace it |

So the pool cannot look cheaper until the user has said what a site's host costs. That price decides the comparison, and only the user knows it.

**Cores.** The simulated box has only the cores that decode and encode. Charging the sites' cores to the pool alone would be unfair, since a box does that work too. So both sides get a core at each site, and the pool one more for each upper node. That core is an assumption, and was not measured.

| network | servers alone | every host |
| --- | --- | --- |
| `kestrel` | 432 / 65 = 6.6 | 672 / 309 = 2.2 |
| The 240 mixed sites | 476 / 144 = 3.3 | 716 / 388 = 1.8 with four upper nodes, the fewest that it can have had |
| `region` | 53 / 48 = 1.1 | 93 / 89 = 1.0 |

These are worked out from [the earlier searches](size-estimate.md#the-first-full-searches), which were not played again.
