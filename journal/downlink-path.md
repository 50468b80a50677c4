# The downlink's path through a server

**Problem.** In the busy hour the downlink was about 12 us of a carrier-slot's 42, by a duel with and without it. Under half of that was the encoder. The rest was in a shard's turns, and much of it in the uplink's window:
the first and [heaviest](downlink-windows.md#the-first-slot-of-a-run) slot of a run is handed in at T+1000, and the last slot of the run before was paced out until T+367.

Figures are from a Xeon with AVX-512 (Emerald Rapids) that was loaded with builds, unless they say otherwise.

## What happens to a byte

| | 0.7.1 | now |
| --- | --- | --- |
| receiving | Both servers, in pieces of a 60 kB datagram | The owner, in datagrams of one packet. The standby gets only a `Submission`, which has no blocks |
| joining | A copy, in the turn | None |
| the keyed check | In the turn | In the job, in the pass that gathers the parts on its stack |
| the rules of the blocks | In the turn, and again in the job | In the job. Admission goes by the size that the upper node states |
| sending | Paced over 500 us, a round for each datagram | On a light link, in the round that gets the job back |

## Each change

| change | by itself |
| --- | --- |
| The owner only, and a stated size | 0.980 of a server, in the prototype's duel on Zen 5 |
| Parts as parcels, and timers only for slots that a standby may have to cover | In a duel with almost no uplink, 0.98 outside jobs and 1.03 in all. The duel is handed whole datagrams, so it never paid for joining, and shows only the new costs |
| A light slot leaves at once | In that duel, 0.93 outside jobs and 0.95 in all. Other changes landed between the two builds |
| The last two, live at 4 carriers a core | Copying and keyed checks fell from 7.6 us a carrier-slot to 6.7 by `perf`, in one run each, though the second admitted more uplink. Heads of datagrams rose by about 0.5. The whole server cost 61.5 and 58.5 us before, and 59.8 and 61.6 after, which resolves nothing |
| Looking at the timers only after a slot or a peer has changed | Live, `Downlink::on_time` fell from 0.6 us to under 0.25, in one profile each |

**The aim of half the cost was missed.** What was gained is mostly *when* the work is done: a submission costs the window only its heads, and the last slot of a run has left before the samples come.

| live, us a carrier-slot | cost | floor (est) |
| --- | --- | --- |
| checking and gathering 5 kB | 1.0 | 0.35 |
| the encoder | 4.9 | see [its entry](encoder.md) |
| writing 7 kB of datagrams | 1.9 | 0.25 |
| sealing them, and copying them into frames | 2.6 | 0.5 |
| heads, admission and timers | 1.7 | 0.3 |

The uplink shares those functions, so the split is an estimate from one profile. The third and fourth rows wait for lines that another core or the switch last had.

Peak cells could not be judged live on this host. With one cell to a site, half of the downlink was refused before these changes and after them, since the link's governor cut its rate a hundred times in 1.5 s. Release 0.7.1 had no cut. The rig's switch, which now copies every frame, was short of CPUs and looked like a queue.
Copying and keyed checks took a quarter less there.

## Parts

A part is a parcel, and a datagram is filled with the parts of any sites that go to one shard.

- Below an MTU of 4,000 a datagram is still joined from pieces. A tag and a head for each 1,400 bytes would cost more than the copy (estimated), and a [large slot](large-blocks.md) needs the parity of a long datagram there.
  Above it, a slot of over 60 kB has lost that parity, and has the standby's second try in its place.
- A job has one task, since only that may use its core's sealer. A slot that is worth splitting becomes a job for each carrier.
- A part that fails its check is found only in the job. The owner then withholds its `Done`, so the standby asks for the slot and sends it.
- A false size stops the job before the string's last byte, and the open message is spoilt. The site never has that carrier whole.

## A stated size that is false

A model found by reading that a sender with a key could book work that it never brought. A part of one byte could state 275 blocks and 384 KiB on any carrier. Its job ended at once and was measured as whole, which lowered the host's cost scale, so other sites could be over-admitted. No release had this.

- A job is now measured only if all of its carriers were encoded. Counting it as one that is not whole would stop the fall too, but its booked time would still weigh in the mean, and would pass for evidence on a host that has just started.
- A stated size is cut to what the carrier's PRBs and layers hold at 256QAM, plus the bytes that came, and to a block for every 10 of those. A true size is never cut, and a false one still fails in its job. A sender can still book a full carrier for nothing, as it could with valid blocks.
- An uplink job does not have the fault, by reading. One that finds a damaged run has done no task, and is not measured.

Both `StatedSizes` tests failed before the change: false sizes counted as 57 us of measured work, and two carriers booked 198 us where they hold under 34.

## The standby

It asks with `Resubmit` once the owner is a suspect, or 120 us before it would cover if no `Done` has come. The upper node keeps a slot's bytes until the slot starts, and answers once.
The bytes are those that the owner got, and the standby takes them only from the start of the upper node that opened the slot. So the two servers' datagrams may still be mixed at the site.

Blank carrier-slots in 12 simulated runs of 45 ms, each with one kill. The last two rows have blank slots without a kill too.

| | 0.7.1 | the prototype | with parts | and light slots at once |
| --- | --- | --- | --- | --- |
| busy hour, 64 carriers | 3 | 4 | 1 | 0 |
| `capacity.yaml`, 160 carriers | 29 | 46 | 49 | 0 |
| peak cells | 199 | 217 | 232 | 149 |
| busy hour, 48 carriers on cores 2.5 times as slow | 89 | 100 | 97 | 71 |

So asking did cost slots. Sending at once more than wins them back, since a crash finds fewer slots unsent.
With the link of those 160 carriers cut until it is a third full, so that slots are paced, 12 kills blanked 91 slots in 0.7.1 and 34 at a later commit. Other changes to the takeover lie between.

`SubmissionLimit` still charges both servers, which pays for a resubmission in advance. Charging only the owner was tried, and the last two columns were played with it.
It let twice as much of a flood reach the servers. With a stadium's downlink on Kestrel's pool, the worst bystander was then 8 to 10% blank in place of 0.8%, so it was taken out. The four rows then had 0, 0, 160 and 90, at a later commit.

## Sending at once

Pacing protects the switch's buffer, and the grants that would queue behind the downlink. Neither needs it when a slot takes the link for under a quarter of its time.
Each report to the dealer says what its host wants and what it brought, and the answer has the sums. A host's own estimate, from the idle bytes that it gets back, would be off by more than such a load wherever hosts differ by one site.

A slot leaves at once if it and the slot before are light, for the link, the site's link and every port. Up to 50 us of it may queue, or half of the buffer, and the rest goes at three quarters of the link's rate.
A host that has had another site's slot since its report, and a link that has shown a queue, keep the usual window.

## Not built

| option | why not |
| --- | --- |
| Encode into the driver's frames, and seal in the job | It would save the copy into frames, 1.2 us here. The frames are as cold as the job's memory, and a nonce would be taken long before its datagram leaves |
| Hand in a run's first slot 500 us later | It would take the heads out of the window too, and leave the heaviest slot 875 us for everything |
| Send only heads, and let the owner ask for what it admits | No time would have to be kept for a surge. It adds a round trip to an upper node, at the time when that delivers the uplink |
| No submissions and no dealing in ticks without downlink | About 0.1 us (est), and a DU has downlink in special slots |
| Remove the [readers](readers.md) | They serve the uplink of a large site too, and were not played without |

The time that admission keeps for receiving a surge is still an eighth of the cores in each tick that has submissions.
