# Sick servers, and a pool that splits

Figures are simulated, one run each, unless said otherwise.

## The problem

A site left a server only for silence, so one that lost a tenth of its packets did more harm than a dead one ([H81](bugs/H81-sites-stay-with-a-lossy-server.md)).
When the pool split, pairs across the cut stayed, and both members sent the downlink.

## The rule

Results alone cannot convict. Only the owner has many, so loss on the site's own link looks the same as a sick owner. Bad results therefore start an exam, in which the pair and two others get the same pings.
A server fails with 12 lapses more than three times the others' median. The 12 came from a Poisson estimate of shared loss, and was not swept. The median lets two sick servers be found at once.
A retrial is another exam, so it risks no slot.

Two designs were weighed and not built. Counting the datagrams that already flow costs nothing, but has no third server to compare, and no harmless retrial. A probe with each plan never meets a fault that keeps step with the slots.
The older rules (no plans, a failing decoder, no upper node) stay, since a ping sees none of those faults.

## What was tried

24 sites on four servers, for 0.2 s. The figures are the share of slots on time.

| step | cut for 70 us in 730 | random loss of 10%, two seeds | what was wrong |
| --- | --- | --- | --- |
| no exam | 0.9756 | not run | |
| a ping every 309 us | 0.9964 | 0.9951, 0.9926 | too slow |
| every 73 us while one server alone loses, and a partial downlink slot as a cause | 0.9976 | 0.9962, 0.9962 | an exam that is counted in rounds ended between bursts 5 ms apart |
| exams counted in time | 0.9976 | 0.9953, 0.9947 | an overloaded pool of two small servers was later in six seeds of six |
| every 1309 us until there is a miss or a suspect | 0.9979 | 0.9971, 0.9960 | 250 sites that overloaded three small servers found one sick 119 times |

The wrong guess was that overload makes all servers equally late. So for 25 ms after a refusal for cores or a port, a site counts only pings that are lost. A server that stalls in an overloaded pool is then not left.

That moved nobody, but the pings still harmed pools that had no sick server. These are the means of three to eight seeds, with the worst in brackets.

| step | cut for 70 us in 730: on time | stalled for 0.9 ms in 1.3: blank | 250 sites overload three servers: blank |
| --- | --- | --- | --- |
| no exam | 0.9805, one seed | 0.42%, one seed | 8.6% |
| as above | 0.9974 (0.9967) | 0.21% (0.51%) | 11.9% |
| an exam only once bad results have recurred for 3 ms | 0.9959 (0.9949) | 0.38% (1.01%) | 8.6%, with no exam |
| one miss is enough again; one pace of 250 to 375 us, at random | 0.9972 (0.9964) | 0.07% (0.22%) | not run |
| lateness counts half, and only from a quarter of the pings | 0.9976 (0.9966), on new seeds | 0.09% (0.13%) | 8.6%, with no exam |

- The 3 ms are what keeps the examiner out of ordinary life. A quiet pool, a crash with a restart, one stall of 3 ms and five kinds of overload started no exam on three seeds each, and sent as many datagrams as before, with the same results. For that, no message has grown either.
- The slow pace of 1309 us was meant to keep step with nothing, and was within 1% of the stalls' period. That is the likely cause of the 1.01%: the pace was changed with the rule for misses, but that case has no miss.
- Live, in time stretched ten times on a host with four runnable threads a core, a site convicted a server in 2 of 60 plays that made none sick, for 12 of 95 and 14 of 72 late pings. That led to the last step. After it, none of 60 did.
- Stalls of 0.7 ms in every 1 ms keep step with the echoes. The server answers two plans each time that it wakes, so no echo is missing, and its standby hides the rest. A standby that sends the downlink for 10 ms now starts an exam too ([H301](bugs/H301-stalls-in-step-with-the-echoes.md)).
- Under 5% loss on every link nobody moves, and as many slots are on time as before, but the exams add 45% to the datagrams.

## Pings that measure the path

The figures of this section are live, in time stretched 20 times, on a host with three to four runnable threads a core.

The pair's pings shared trains with its samples, and their answers shared datagrams with its downlink. So a site's own full queue convicted the pair ([V294](bugs/V294-congested-site-blames-servers.md)), up to 9 times in a run.
The first guess was the order of a round, and changing that alone gained nothing live. It does matter under a policer that cuts rounds short, as a unit test shows.
Now pings and answers travel alone, in a rotating order. Under a shaper and a policer, with and without segmentation offload, none of 500 exams in four runs convicted a server. The three changes were not measured one by one.

Small pings do not see a server that loses only large packets ([H295](bugs/H295-large-packets-lost-unseen.md)). Filling every ping was not built: by arithmetic it takes 0.9 Gbit/s each way for each site, and four times that while a server is pressed.
So there is a second, slow exam. It starts after three exams in a row in which at least half of the servers had no lapse, if the trouble goes on and the site was not just refused for cores, a port or a link. It runs beside the quick exams, which still leave a lossy server within 50 ms.
One server after another gets a full ping and a small one, each server every 2 to 3 ms. It has a lapse if only the small one returns, and fails by the same rule. The exam lasts 56 to 400 rounds unless a server fails sooner, takes about 115 Mbit/s each way by arithmetic, and is followed by 0.5 s without one.
A server that failed it is retried by it. The filling was zeros at first, and a fault that picks packets by their content then went unseen in 10 of 10 plays. It is random now.

In two runs, a server lost a tenth of its packets of over 1,000 bytes, both ways. It was named within 0.4 s, after 39 and 25 misses. In the next 1.75 s it passed no retrial, and no attempt was missed.
That is slower than the 50 ms for other sickness. A retrial passes with one lapse in 56 rounds, so by arithmetic a server that loses a tenth one way passes 2% of them, and one that loses a hundredth is hardly ever found.

### Pings on a thin link

The first version broke `sim-upper-syncs-after-many-users-left`, whose four sites fill a link of 0.3 Gbit/s and hold about 70 exams. These figures are simulated, with about 4,400 admitted slots a seed.

| step | missed slots, seeds 1 to 8 | seeds that break promise 5 |
| --- | --- | --- |
| before | 1 | 0 |
| pings and answers alone | 16 | 1 |
| with full pings | 6,951 | 5 |
| none after a refusal for a link, and at most 2% of the link | 16 | 1 |
| small pings take at most 2% too | 9 | 0 |

On seeds 9 to 16, the first row missed one slot and the last none. The limit is for each site, so many sites together can take more. It slows the ordinary small pings only below 1 Gbit/s, and pressed ones below 4.

## A split

A server's echo says whether it is cut off from the other server of the plan or probe. Probes name the owner only once the pair is split, since two servers that were asked about each other exchange beacons for good.
With ten servers split five and five, one seed refused 3.2% and sent 11.3 Gbit/s of downlink before. Six seeds now refuse up to 0.8%, and send up to 8.2 Gbit/s.
It has a cost. With two of 14 servers cut off one way, refusals rose from 0.05% to 2.3%, mostly for the link. The likely cause is that the small part has only its own share. Moving its sites to the larger part was not tried.

## The search

Half of the search's `impair` events now name a node. Of 3,000 schedules from seed 26100000, two failed, and both fail in the same way without the examiner: 26100146 named a false gap, and 26101448 left a site without downlink, which was [H300](bugs/H300-standby-without-the-time.md).
Before the last step, three of 3,000 from seed 26000000 were late, and no other failed. Two are late without the examiner too. The third, a surge with a crash, is not, but on eight other seeds both builds were as late.

## The exact rules in 0.7.0

A missed attempt makes a site compare servers. So do late or partial downlink slots and gaps in a server's echoes, once they have recurred for over 3 ms. The site sends the same pings to its pair and two others, for 7 to 80 ms.
A server is sick if it loses 12 pings more than three times the others' median. One that is over 400 us late counts half, and only if a quarter of them are late or lost. So a fault that all servers share moves nobody, and neither does a single stall.
For 25 ms after a site is refused for core time or a port, it counts only lost pings, since an overloaded server is late too.

The site logs the server's name, `RanpoolServerSick` is raised, and the server is used only if there is no other. It is examined again after 0.1 s, and then at doubling intervals up to 4 s, until it passes.

A site does not notice loss that is only between servers, nor a fault that spoils none of its results. If three of the four servers are sick, it takes the fault for a shared one.

## What only the server knows

Pings cannot show loss between servers, nor tell a stall from a queue ([H762](bugs/H762-unseen-sick-servers.md)). A server can know both, so it says in its echoes that it is sick. A site then avoids it, and retries it only once it has stopped saying so.

**Loss.** Heartbeats are numbered. A link's loss is the sum of both directions, over the last 128 of each. It is bad if that is 12 more than three times the loss on the peer's best other link. A server is sick if most of its links are bad, and at least two. So one bad link, or a pool of two, blames nobody.
The first rule took the worse direction and a margin of 5. It convicted a server under 1% of loss on all links, within 0.25 s.

**Stalls.** Since [steps have breaks](breaks.md), load does not hold up the heartbeats for long. A turn that is 350 us late is a stall, and counts for at most 2 ms. A server is sick once it has stalled for 5 ms more than a third of the time, unless half of its peers stall too.

Relaying a site's pings through the partner was not built. It would need an exam to start, and such loss may spoil no result.
