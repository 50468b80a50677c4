# Placing by site or by carrier

**Problem.** The pool map gives a whole site to one pair of servers. Giving each carrier its own pair would spread a busy site's bursts over more servers, but each
carrier would then need its own plan, grants, verdicts and part-filled datagrams.

## How it was compared

Placement by carrier was **not built**. It was compared in the simulator by an equivalent network: four times the sites, with one carrier each. For these runs the site loads were patched
so that each four neighbours had the load of the one site that they stand for. The map puts neighbours on different servers.

`scenarios/capacity.yaml` on 4 servers of 3 cores, with the link scaled to the carriers. Each figure is the mean of four seeds of 0.5 s, or of six of 1 s from 304 carriers up by site.

| carriers | by site: PRBs refused, % | core use, % | of it packets | by carrier: PRBs refused, % | core use, % | of it packets |
| --- | --- | --- | --- | --- | --- | --- |
| 240 | 0 | 64 | 29 | 0.055 | 74 | 38 |
| 256 | | | | 0.13 | 78 | 39 |
| 272 | 0 | 71 | 31 | 0.35 | 83 | 41 |
| 304 | 0.037 | 77 | 33 | | | |
| 320 | 0.29 | 81 | 34 | | | |

Both reach the limit of 0.1% at 76 to 79% use. By carrier, ten more points of that go on packets, so it holds about 250 carriers against 310.

Admission takes a single burst for a surge when a site has one carrier. That is an artefact of the equivalent network, so the test for a surge was turned off in the runs by carrier.
With it on they refused 0.2% at 240 carriers and 2.4% at 272.

The equivalent network also overstates the cost where a real build would put two of a site's carriers on one pair and send their messages together. With four carriers and four servers
that would be seldom.

## Choice

By site. Finer placement buys no higher use, because owners already [even out their queues](admission.md#sharing-between-servers) by offering blocks to their standbys, which have the samples anyway.

Placement by carrier would be needed for a site whose packets alone are too much for one server's turns. That was not measured.

## Evening out by load

**Problem.** A site's standby followed from its shard, and its spare from a hash. A server keeps time for the partner that would leave it the most, so the most uneven pair sets the pool's size. After a crash it was worse: see [the bystanders](surges.md#who-is-refused).

**Decision.** Owners and shards are chosen as before, since shards are stored and a founding file's are worked out anew at each start. Sites then move from an owner's heaviest standby to its lightest. In a pool of up to eight servers, with over two sites for each, a site's first spare is the one that is lightest once either of its pair is lost.

The table has the fullest server's work, where the mean server's own sites are 1. It counts 0.3 for a site that it stands by for, and the other 0.7 for its heaviest partner's. Each figure is computed, as a mean of 200 orders of the busy hour's sites.

| servers x shards, sites | all live: before, now | one lost: before, with even standbys, with spares too | fullest shard: before, now |
| --- | --- | --- | --- |
| 4 x 2, 20 | 1.65, 1.63 | 2.49, 2.48, 2.26 | 1.16, 1.22 |
| 4 x 2, 28 | 1.62, 1.58 | 2.45, 2.44, 2.24 | 1.12, 1.17 |
| 4 x 3, 30 | 1.68, 1.58 | 2.47, 2.44, 2.24 | 1.14, 1.34 |
| 8 x 4, 80 | 1.66, 1.59 | 1.97, 1.94, 1.76 | 1.26, 1.46 |

The floor for four servers is 1.53, and 2.20 with one lost. The estimate of 7% holds only with three shards. With two, the simulated busy hour at ten carriers a core gained 0.5%, which is within its noise. Three shards were not simulated.

**Cost.** A shard's packets are less even, and with three shards it has two partners in place of one, so its batches are smaller. That was not measured live.

## The exact rules in 0.7.0

Each site has a *pair* of servers in different failure domains. It picks them by whom it hears, and names them in every plan. There is no master and no election.
`protocol/placement` gives the order of choice:

- **Owner.** Neighbouring sites go to different servers, evenly by expected load, so a surge scatters.
- **Standby.** One of 3 to 8 for each owner, and mostly one for each shard, so a crash scatters and batches stay large.
- **Spares.** All other servers, by rendezvous hashing, so a site has a pair while two failure domains live.
