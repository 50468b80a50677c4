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

## A surge by itself

The guarantee says "within each surge", and 0.2.0 judged only the whole run: a surge that was 95.2% on time read "kept" in a run of 12 s. Now each surge's window must pass too.
The limit of 1% on rig-late slots stays with the whole run. Applied to each surge, it would call the pool broken whenever the rig could not play the surge, which says nothing of the pool.

## A blackout

A site's host takes the last 20 to 40 ms of its history with it, ACKs included. The checker saw gaps over blocks with no ACK, and took them for the holes that every reboot leaves.

| option | why not |
| --- | --- |
| Any gap after a site's unrecorded moments breaks promise 2 | A site's reboot alone names the holes of failed attempts, and loses nothing |
| Take the upper node's `lost_blocks` | It counts only below the last mark that it heard, and is the product's word about itself |
| **Ask whether the block can have had two holders** | Chosen. An ACK needs two, so the servers' histories decide, and a server whose history went too counts as one |

Such blocks cannot be counted, so the report gives their users, as `loss.users_cut_short`, and says "may be lost". It breaks the promise: what cannot be shown is not kept.

## A rebooted site's clock

`gather` takes the middle of the quickest trips each way. A server dates its datagrams by its corrected clock, and a site that reboots first hears it after it has stepped back, so that trip
looks longer by the step, and the middle is off by half of it. That fits the 320 and 650 us of the audit's finding 20, whose run was not kept. Live, with the office 2 ms ahead, it gave 317 false breaches, and now none.
Allowing for each clock's doubt was the obvious cure, and would have hidden every early ACK, since the doubt is as long as an ACK's trip. Instead no site is left further ahead than any server's datagrams
allow, nor any upper node than any site's. Those bounds form no cycle, so drift cannot make them contradict each other. I took that for the whole cure. It is not: a server that keeps correcting its clock still loosens them ([finding 27](audit.md#the-check-of-030)).

## A pool that is stopped

The nodes now finish their open blocks when told to stop, so the checker excuses none. It only ends the run where the sites were told. Stopped all at once or sites first, by hand at true and at stretched time,
every acknowledged block was delivered. With the upper node stopped first, 2,814 waited in the pool. That still breaks promise 2, and the report says "not delivered" and what to do, where it said "lost".

## Was the load played?

The first idea was to hold the measured load against the scenario's mean. Bursts make that useless on short runs: 24 carriers for 0.2 s have about 90 bursts, so the
load varies by about 15% from seed to seed (estimated from the model). The checker now draws the same arrivals as the devices, from the scenario alone, and asks for 95% of them.
A surge to a load of 1 cannot be played in full even by a perfect pool, since retransmissions come on top, so it counts for at most half of a carrier.
After a site's or an upper node's restart its arrivals are drawn afresh, and the share is then only as good as the mean.

## Planted bugs

They could be deployed. Compiling them out of the program would need a second build of the three nodes, and would break the tutorial and the second checker,
which plant one through `ranpool simulate`. They are refused instead wherever a node could carry real data: by `configure`, the library and a start by hand.
