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

## The exact rules in 0.7.0

Each site has a *pair* of servers in different failure domains. It picks them by whom it hears, and names them in every plan. There is no master and no election.
`protocol/placement` gives the order of choice:

- **Owner.** Neighbouring sites go to different servers, evenly by expected load, so a surge scatters.
- **Standby.** One of 3 to 8 for each owner, and mostly one for each shard, so a crash scatters and batches stay large.
- **Spares.** All other servers, by rendezvous hashing, so a site has a pair while two failure domains live.
