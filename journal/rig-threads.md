# Sharing out the rig's threads

## The problem

0.2.0 carried 10 carriers a core at its defaults, where 0.1.0 carried 18, and most refusals were "for the link", which was not full. Three guesses about admission had been tried and had failed
([live-cost.md](live-cost.md)). The cause was the rig. The launcher priced the switch's work by a table, gave it two uplink threads and the sites thirteen, and one of the two was always busy, over half of that in the
kernel's zeroing of pages. The link's governor rightly saw a queue. Nothing in the report said that a thread of the rig was full.

Microseconds a carrier-slot, live on a 32-vCPU Zen 5 virtual machine:

| | the table | measured |
| --- | --- | --- |
| sites | 15.1 | 7.5 to 9.5 |
| switch, DPDK | 0.4 | 1.7 |
| switch, UDP in bundles | 2.2 | 7 to 9.4 |
| switch, real UDP packets | 6.7 | 11 to 13 |

## Options

| option | result |
| --- | --- |
| Five times the switch's price in the table | 18 a core on this host. The table had been right on the host that it was fitted to, so it would be wrong again on the next |
| Rehearse the scenario, and lay it out by each thread's busy time | not built: it doubles the start, and cannot be done when an outside program attaches |
| **Time the two things that differ between hosts and scenarios** | the scenario's own radio on a full and on a tiny block, and the kernel's sending and receiving of a small and a large packet on loopback. It takes a few milliseconds |

A probe finds everything in its own core's cache and a run does not, so three factors remain, in `launch/rig_prices.cpp`. They were fitted to four runs: three transports, and `field.yaml`. With a factor of 2 throughout, the predictions
were 3.9 cores for the field's sites against 2.8 measured, and 4.0 and 4.6 for the switch against 4.1 and 3.5; receiving was underpriced by half.

Dealing threads one by one to the busiest kind was wrong too. A process keeps to one port of the switch, so with eight processes on seven ports one port was 81% busy and the mean 50%. The launcher now tries every
split, and counts whole processes.

## Saying so

The launcher reads each thread's busy time five times a second, and the report has `rig_limited` if any was 90% busy in one such window. A shorter window would be filled by one stall of the host. The flag excuses nothing.

## Large fading bursts

A full carrier on four fading antennas takes the rig about 400 us, and with `DDDSU` a site's whole uplink comes in one slot of five. A site used to work out all its samples in one turn, starting 125 to 500 us before the slot's end, so its
samples left late and its downlink gate waited too. A simulated radio now starts as soon as a large slot is granted, and gives way after each carrier. A real radio is still asked only once its slot has begun.
