# What grew with the square of the network

**Problem.** Datagrams between servers and upper nodes grew faster than the pool. An idle start of 480 sites sent 506,000, and 0.7.1 had sent 306,000. With an upper node for each of 120 sites, a pool sent nearly twice what it did with two.

A model counted the simulator's datagrams by sender, receiver, type and time. All figures are simulated, on one seed.

| what | before | now |
| --- | --- | --- |
| Greetings, 120 DUs | 252,000: every shard greeted every upper node | 22,000. One shard greets each for its host |
| Questions about the rolls, 480 sites | 162,000. This was most of the rise since 0.7.1. A new server asked every 2 ms before any roll could have it, and each site took a datagram, since sites are dealt to upper nodes in turn | 8,000. It first asks after 12 ms, in one datagram for each upper node |
| Tenures and renewals, 480 sites | 45,000, in two series of repeats | They go with the permit, which is repeated until it is answered, and then together every 100 ms. Only a site that has moved is announced in a hurry |
| Pulses and their answers | Every upper node and server, every 2 ms | Seven servers, while nothing is amiss |
| Probes and their answers, 480 sites | 28,000, to servers that could not be fit yet | None for a site's first 10 ms, if its own servers answer |
| Knocks | Every upper node at every site | The site's holder and its next three heirs |

The start now takes 215,000, and the DUs 417,000 against 721,000. A shard also visits only the upper nodes that it has something for in a slot.

## Ten times Kestrel

The busy hour with layers ran for 50 ms, with a crash. Nothing was refused or late.

| | datagrams a site | against 240 sites | blank slots |
| --- | --- | --- | --- |
| 240 sites, 5 x 32 cores, 12 upper nodes, ports of 800 Gbit/s | 1,661 | | none |
| 2,400 sites, 50 x 32 cores, 120 upper nodes | 1,951 | 1.17 | none |
| The same with ports of 400, and every node knocking | 2,129 | 1.27 | 0.84% |

The large run takes four minutes and 14 GB. At three times the size, half of the excess was heartbeats, since a server has eight standbys and not four.

The blank slots do not come from the knocks. An upper node bounds each site by an equal part of its servers' ports, and lets its other sites on those servers use what is left. In the large pool it has hardly any such neighbours, so a burst is cut. That was traced at three times the size. Dealing the parts by expected load did not help (0.93%), and was taken out. **That limit stays:** a large pool needs faster ports. More sites to an upper node should do as well, which was not tried.

## The panel

The first design was a fixed panel whose majority replaced the pool's. But a node that heard only the panel would have kept its sites, and four dead servers would have slowed every failover. So the panel only stands in while most of it vouches, two thirds of the others greet, and no upper node is missed. Otherwise all servers are asked, and that begins early enough for the old rules to decide every takeover. While an upper node is down, pulses thus cost what they did.

## What still grows

**Wrong guess:** that tenures and censuses could go to a site's roll alone. A roll has every server in service, so that saves nothing.

A roll of a few servers was designed and not built. After a crash, the survivor copies to any of its contacts, and the site takes an ACK only from its roll. So a roll needs both servers' standbys, which is about twenty, and gains little below a hundred servers. It would also change who must vouch for a block. No rule of rolls, censuses, warrants or leases has changed, and so the model in `tests/model` has not.

These therefore still grow with servers times upper nodes: a greeting every 50 ms, a renewal to each shard every 100 ms, and about six datagrams to each shard at a start. Each upper node that shares its storage also looks at every site in each slot.
