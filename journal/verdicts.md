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

## The exact rules in 0.7.0

### What is checked

- `one_outcome`: an attempt has one outcome, by its deadline on the site's clock. A block is acknowledged once, and delivered once intact or named as lost. Without an ACK it comes only in doubt, from a rebooted or removed site. A `recovered` block has arrived, and may come a second time only as `may_repeat`.
- `two_copies`: at the ACK, servers in two failure domains have held the device's bytes, not counting one dead for 10 ms (up to 50 with a longer `pool.silence_us` or deadline, jitter or unsure clocks). None holds other bytes. Every acknowledged block is delivered, whatever the faults.
- `in_order`: a user's blocks and gaps come as 0, 1, 2. While its site stands, a gap covers only blocks whose last attempt has `gives_up`. An acknowledged block is `recovered` only once its user has lost its site. A user ends once, after it left or its site rebooted or was removed.
- `downlink`: a slot is aired at most once, by its own site, and equals the checker's encoding of what was submitted.
- `on_time`: `on_time_share_pool` is at least 0.999, with at most 1% of admitted slots rig-late, both over the run and within each surge. A site that makes wide blocks at true time nearly always counts as late, so a rig-late slot may still be the pool's fault.

A late slot is excused only where no other server could have helped. From 20 ms before its plan to its deadline, one of these must have been so:

- Its site or the switch was stopped, or an event lost half of its packets or more. One that names servers excuses only its first 50 ms, if two others are left.
- A partition left its site no two running servers, in different failure domains, that reached it and each other.
- A partition began that cut its site from a server or two servers apart, so the site had no time to leave them. One that cuts off the same nodes again within a second does not count.

It is also excused if the switch recorded that it lost, corrupted or misrouted that site's plan, grant, samples, offer, copy or verdict of that slot. A stopped server or upper node excuses nothing.
Loss that `gather --event` tells of has no such record, nor has a stored run whose switch kept none. It excuses as many slots in each step of the charts (10 ms, or 1/400 of the run) as its rate can hit of that step's uplink packets, with a margin of five standard deviations.

On separate machines order comes from cause, so clocks may drift. A server records each ACK that it sends, with the server whose copy or receipt it had by then, and both must have recorded their holds.
`gather` dates nothing at an upper node before what its site recorded ahead of a report that it had received. Estimated clocks give durations, and decide only where such a record is missing.
What a host may have lost with its power is counted under `history` as unverified. That reaches to its restart if no other node saw it fall silent.

The check takes a number for one block, so it reports a site whose state was rolled back as breaking `one_outcome`.
What the application lost in a reboot or a restore is owed again, and counts once. `stuck_users` went without ending, or have a block that was neither acknowledged nor given up and named.

### report.json

What was offered is found by drawing the devices' own arrivals again, but for the last 10 slots. They are sent over each carrier's air as if the pool took everything, after the retransmissions of blocks that failed to decode.
So a burst that waits for the air does not count against the pool, and one that waits behind refusals or for a thin link does. A surge asks for at most half a carrier.
A trace counts in full. So does a carrier whose mean load and retransmissions exceed its air, but for 25 slots of it. A site or upper node that restarts draws new arrivals, and so does the checker. After an outage long enough to fill a carrier's queue, the two draws differ, and the share is only as good as the mean.

`missed_slots_by_cause` shows coincidence, not proof. It blames the first of: `rig`, `site_down`, `clock`, `link` (drops, impairment or partition), `server_down` (stopped or back within 20 ms),
`no_grant` (no answer to the plan), `server_stall` (over 250 us) and `pool`.

A downlink slot is `unsubmitted` if its upper node never got to it, being dead, stalled or wrong about the time, and the scenario's draw has data in it. Its cause is `outage` or `rig`.
An outside application has no draw, so it is taken to have had data for a carrier as often as when it was asked. A run that 0.6.0 or an earlier release recorded has no such slots.

`downlink.blank_for` adds up to `downlink.blank`, and also shows coincidence. It blames the first that applies between a slot's submission and its start:

| cause | meaning |
| --- | --- |
| `outage` | an event stopped the site, its upper node or the switch, or moved its clock |
| `rig` | the upper node or the switch ran over 250 us late, or the site slept through the slot |
| `link` | drops, impairment or partition |
| `server_stall` | a server ran over 250 us late, or an event struck one |
| `server_late` | none of those |
| `refused` | the nodes' count of slots that they shed or rejected, which is taken out of the others from the last upwards |

### History lines

Each node's lines keep their order. `t_us` is true air time, and `deadline_us` moves with the site's clock. `user` is `generation * places + place`, and `seq` counts its blocks from 0.

| node | `ev` |
| --- | --- |
| site | `attempt`, with its `end`, and maybe `gives_up` or `held_back`, and with `--all` its `sent_us`, when its last sample left; `air`, unless blank; `forgot` its devices and kept samples; `leave`, or `dismiss` on removal, after `seq` ACKs |
| server | `hold`, in this `life` |
| upper | `submit`, whose `digest` is of its encoding; `deliver`, maybe `in_doubt`; `recovered`, with `in_doubt` and `may_repeat`; `gap`, from `seq` up to `next`, maybe `given_up`; `orphan`; `end`, maybe `unsettled`, whose `seq` follows the last that this life passed; `undo`, when a start finds that the application has lost a `carrier`'s latest `calls`, each of which was a `deliver`, `recovered`, `gap` or `end` |
| upper, with `--all` | `resume`, with a digest of the `ledger` that a start found for a `site`; `note`, for a change of it that has no other line |
| upper, before 0.7.0 and at an import of cursors | `rewind` of a place to `seq` after a reboot; `aside`, for a user with its own cursor at `seq` |
| switch, with `--all` | `plays_loss`, for the event that starts at `from_us`; `lost_packet`, of a `site` and `slot` |
| any, with `--all` | `acknowledge`, with `heard_from`; `takeover`; `combine`, `held` of `wanted` transmissions; `late`; `start` |
