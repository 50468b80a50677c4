# The live runtime

**Problem.** The protocol is a single-writer state machine, but a server's packets cost more than one core, its jobs are
mostly a few microseconds long, and a heartbeat that is 100 us late makes a partner do its work again.

All figures are from a 32-vCPU Zen 5 virtual machine on which compilers were running, with 3 servers of 4 cores, LDPC and
default traffic. They are microseconds of core time a slot over the three servers, from `busy_ns` and `overhead_ns` in
`run.json`, in runs of a second or two. Where time is stretched, threads still polled and the work a slot is the same. Runs
that a stall had thrown into lasting overload are left out, since they measure refusals. Differences under 5% are noise.

## What a packet costs

A loop on one core gave 2.3 to 3.3 us to send a UDP packet on loopback, the same for 200 bytes as for 9,000, 0.4 to 1.0 us
to receive one, and 0.06 us for the kernel's arrival stamp. Connecting the socket saved 0.3 us. Between cores, in a real
run, sending was 6 us and receiving 2. **The wrong guess** was to trust the one-core figure.

So the count of packets matters and their size hardly does. UDP GSO sent eight segments for the price of one, but needs
them equal in size, and ours are not. Datagrams for one loopback address therefore share a packet (`live/bundle.h`).

At 36 sites, stretched 4 times, the servers' work other than jobs was 1,460 to 1,840 us with bundles and 1,930 to 2,290
with `--no-bundles`, and the switch's 930 to 1,350 against 2,300 to 2,460. The machine had more runnable threads than cores
during these runs and most of them missed slots, so take only the direction and the rough size from them.

A socket for each sending thread, with IP identifiers off, was meant to remove shared cache lines. It made no difference
that could be told from noise (759 and 738 before, 812 and 661 after, at 12 sites).

## Rounds

This is the first arrangement. [the-turn.md](the-turn.md) says why a round is now split between cores.

A core that finds a round due receives and verifies, takes the turn if it is free, then seals and sends. Nothing waits for
the turn: datagrams are left in a list for whoever has it next. Spacing the rounds fills the bundles.

| 48 sites, time stretched 2 times | rounds a server | packets out | not jobs | all |
| --- | --- | --- | --- | --- |
| every 30 us, or 15 for a timer | 20 | 28 | 2,320 | 4,910 |
| every 60 us, or 40 | 12 | 22 | 1,730 | 4,170 |

At 12 sites and true time the wider spacing added about 50 us to the median verdict and to p99.9. We took 60 and 35:
any wider and a heartbeat due every 100 us comes too close to the 200 us of silence. At that spacing one server's slot is
120 us of receiving and verifying, 130 to 220 in `on_datagram`, 100 in `on_time`, 25 in `on_job_done`, 145 of sealing and
sending, and 15 to 30 at the queue's lock.

## A core set aside for the network

With `pool.network_core`, one core of each server does every round and no job. Live, with the [split rounds](the-turn.md), two runs of 3 s each:

| | PRBs refused, % | us a carrier-slot | verdict p99.9, us |
| --- | --- | --- | --- |
| 40 sites on 4 x 3 cores, **any core** | 0 and 0.011 | 11.3, 11.2 | 1,015, 1,016 |
| the same with a network core | 0.16 and 0.026 | 10.9, 10.7 | 978, 972 |
| 54 sites on 3 x 4, **any core** | 0 and 0.005 | | |
| the same with a network core | 83 and 84 | 9.4 | |

A network core is 4% cheaper and 40 us quicker while it keeps up. But one core then does all reading, turns and sending, and that ends at about 13 carriers a core, against 32.

**What failed.** The node must not mistake its own stall for another's silence, so at first a turn that took over 50 us put
off `on_time` until the socket had been read again. But the heartbeat is sent from `on_time`. Each burst of downlink
submissions then delayed it by several rounds, and the worst of three servers with 8 sites each was over 250 us behind 200 times a
second. Now the node's clock stops 50 us after the last reading of the socket and `on_time` runs at once; the history keeps true
time. The machine was too busy to measure the gain.

## Which cores

One server spent 132 us a slot on its datagrams and its twin 221. Passing a cache line between vCPUs took either 45 or
200 ns: the host has several L3 caches, the guest is told of one, and the host moves a vCPU when it idles. `run` now measures
every pair, gives each server a close group, and keeps the vCPUs busy until the nodes start.

| 36 sites, stretched 2 times, four alternating pairs | not jobs | all |
| --- | --- | --- |
| neighbouring numbers | 1,451 to 1,568 | 3,111 to 3,369 |
| measured groups | 1,207 to 1,413 | 2,785 to 3,348 |

The means fall by 14% and 7%. The first version waited for its lowest-priority threads to end while the nodes were already
polling, and played a kill 246 ms late. A killed server's vCPUs idle, so its next life may lose the benefit.

## Sleeping

With too few cores the first version woke for every packet and every job. Wake-ups were half of the profile of the sites
and a quarter of the servers'. Now a thread that has just had work naps for 30 us of air time without watching its socket,
a server wakes another core only after 20 us of backlog, and fewer site processes are started. For 90 sites stretched 20
times, all CPU time fell from 85 to 24 ms a slot, and the median verdict rose from 575 to 612 us.

## The switch

It is charged by the kernel's arrival stamps, so that its own stall does not turn paced packets into a burst. With several
threads on one link that is not enough: a thread that is 100 us behind would see its neighbours' later packets as a 1.25 MB
queue and drop its own. So a datagram counts as arriving no earlier than the latest that the link has seen.

## The exact rules in 0.7.0

### Cores and time

A polling server's cores share a cache. A thread swaps cores if other work delays it by 1 ms twice in 2 s, or if a virtual machine's host has moved it to another cache, which `run` probes
twice a second given root or `ulimit -r 1`. `run.json` counts `core_swaps` and `socket_overflows`; raise `net.core.rmem_max` to 4 MB if `run` warns. Real-time priority for the nodes makes more slots late.

### Events

A dead node's port stays bound, so no sender learns of its death. Its next life is prepared ahead, and starts when the event ends or once ready. A reboot spares its history.

Sites' traffic crosses the switch, which sends up to 20 us late, never early, and keeps at most 1 GB a thread for `replay`. Office traffic goes direct, unless an event partitions or impairs it:
then it crosses the switch for the whole run.

The drain gives up after 0.3 s of air time in which every node ran and none made progress, or after 10 s in all. That happens on a host that is too busy to meet any deadline. The devices then give up their unacknowledged blocks, and their users count as stuck. The pool gets as long again to deliver the acknowledged blocks that waited behind those.
