# What a verdict may excuse

**Problem.** The checker of 0.1.0 agreed with the protocol's exceptions, so it could not report them. `simulate power-cut` exited 0 with 8,050
acknowledged blocks undelivered. One event of 0.5 ms with 0.0001% loss excused a run that was 44% on time. A run was "held" with half of its trace unplayed.

## Loss

Nothing excuses it now. Taking the excuses out made four tests of forced removal fail at once: each had been dropping 1 to 18 acknowledged blocks and reading "kept".

| question | choice | why not the other |
| --- | --- | --- |
| Does a block that the application lost in its reboot still count as delivered? | No: a `rewind` makes it owed again | Counting the first delivery would pass a pool that frees its copies before the application's sync, which is the bug to find |
| Does a user's end name what is above its cursor? | No, only a gap does | An end also says "you have everything", so the application could not tell the two apart |
| May any block be marked in doubt? | Only once its site has forgotten it or been removed | Otherwise the mark would excuse delivering what was refused |

The report fails on every loss. The search has to pass those that no pool could prevent, and does so on three conditions: the site had lost its memory,
every server that held the block had died before it was named, and two crashes were too close for repair. Without the last, a pool that never repairs would pass.

## Lateness

An excuse is tied to a site and a time. That is not enough for rare loss, since an `impair` of 0.0001% for the whole run covers every site at every time. The history
does not say which packet was lost, and recording that would cost the switch a write for each. So loss excuses at most the slots that its rate can have hit: twice the
expected packets of the whole run, five standard deviations more, and a site's carriers for each. At 1% that is every slot; at 0.0001% of a million packets, 52.

## Was the load played?

The first idea was to hold the measured load against the scenario's mean. Bursts make that useless on short runs: 24 carriers for 0.2 s have about 90 bursts, so the
load varies by about 15% from seed to seed (estimated from the model). The checker now draws the same arrivals as the devices, from the scenario alone, and asks for 95% of them.
A surge to a load of 1 cannot be played in full even by a perfect pool, since retransmissions come on top, so it counts for at most half of a carrier.
After a site's or an upper node's restart its arrivals are drawn afresh, and the share is then only as good as the mean.

## Planted bugs

They could be deployed. Compiling them out of the program would need a second build of the three nodes, and would break the tutorial and the second checker,
which plant one through `ranpool simulate`. They are refused instead wherever a node could carry real data: by `configure`, the library and a start by hand.
