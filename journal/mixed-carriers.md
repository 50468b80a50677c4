# Carriers that differ

## The problem

0.6.0 refused a made-up but typical operator's sheet: 240 sites, each with one TDD carrier at 30 kHz and three FDD carriers at 15 kHz.
The pool had one spacing, one layer, one TDD pattern and one antenna count. A review by a model counted the 0.5 ms slot in 289 lines
of 106 files, where it also serves as the tick of every timer and the unit of every budget.

## A 15 kHz slot on a 0.5 ms clock

| option | cost | |
| --- | --- | --- |
| A slot clock for each carrier | Plans, grants, books and gates are keyed by one slot number for a whole site. Each would need a second set, and admission would have to add windows of two lengths | not built |
| A tick of 1 ms | A 30 kHz carrier would have two slots in a tick, and its first would lose 0.5 ms of a 2 ms deadline | not built |
| Keep the tick, and name the slot by one of its two | The slot's samples are all booked in one tick | chosen |

An uplink slot is named by its last tick and a downlink slot by its first. The deadline counts from the slot's end and the downlink's
lead from its start, so no window or deadline in the pool had to change. The first mixed network was held in the simulator with no edit to a server.

**By itself it costs link.** All 15 kHz carriers have their uplink in odd ticks. The table has the share of PRBs refused, simulated on one seed for 0.2 s,
with 48 carriers of two antennas at 15% load. Both networks offer 5.0 Gbit/s in the mean.

| link, Gbit/s | 53 PRBs at 30 kHz | 106 PRBs at 15 kHz, sent in one tick | the same, with the window stretched (84762b5f) |
| --- | --- | --- | --- |
| 7 | 1.4% | 80% | 3.1% |
| 8 | 0.05% | 74% | 0.22% |
| 10 | 0 | 58% | 0 |
| 14 | 0 | 7.3% | 0.03% |
| 18 | 0 | 0.19% | 0.03% |

In one tick, a network of 15 kHz carriers alone needed over twice the link. It is the same loss as under a TDD pattern `DU`, and it has the same cure:
samples may use the idle tick that follows. Sending the first seven symbols in the even tick was not tried, since a radio would have to hand over half slots.

The plan of a 15 kHz slot comes `harq.plan_lead_slots` ticks before its second tick, so the MAC has 0.5 ms less notice before the slot starts. A lead of 0 is refused.

## Smaller decisions

- **`Settings` keeps the most of each figure** beside the list of carriers, since buffers are sized by the most. A network whose carriers are alike has no list.
- **The pattern was stored twice**, in the deployment and in the settings. Only the settings have it now.
- **Stored sheets.** 0.6.0 saved each carrier's own antennas, but played all with the most. A configured folder would have changed its streams under a
  running radio program. So a table with the old saved header keeps the most for all. A user's own sheet gets each carrier's own.
- **Layers in stored state.** A trace's saved row and a device's open block have no spare byte that is sure to be 0. Their layers are the two top bits of the MCS's byte.
- **A trace counts its carrier's own slots**, as a scheduler's log does. Counting ticks would have made every other number an error.
- **A user's layers are chosen once**, as those that carry the most bits at its mean SNR on 16 PRBs. Choosing for each block would triple the rig's searches for an MCS.
- **Patience is counted by carrier.** `FapiMac` gives a block up after 200 requests without it. An FDD neighbour makes requests in every tick, so a TDD
  carrier's block would have had a fifth of its chances, or a tenth at 15 kHz.
- **`busy_hour` is only kept.** Playing every carrier's busy hour at once overstates the load, and each run says so.

## The search

A schedule is drawn as before, and then four in ten get a sheet in which each carrier is drawn by itself. The other seeds keep their schedules.
The link, the held memory and the tunable decoder are scaled so that the largest block stays possible.

A wrong guess: the first draw kept each carrier's share of its own slots. A 15 kHz TDD carrier then had a tenth of the data, and the witness's
one user sent two blocks a second. Seed 5001694 was reported as a site without uplink, though its user had nothing to send. The draw now keeps the rate of data.

| `search --mixed 1 --seed` | schedules | broke promises 1 to 4 | other failures |
| --- | --- | --- | --- |
| 5001000, the first draw | 3,000 | 0 | that one, and a late surge (5001437) |
| 6000000, at 54f79618 | 2,500 | 0 | two late surges (6001927, 6002122) |
| 7000000, at 84762b5f | 1,000 | 0 | none |

Each late surge missed two or three attempts. Two have servers of one core under deep overload, and one has a crash 2 ms into the surge.
They look like [T2](bugs/T2-late-in-surges.md), and were not traced.

## Results

| run | result |
| --- | --- |
| The operator's 960 carriers on 640 cores for 0.2 s, with a server killed half way; simulated with the modelled PHY | held. All of 123,834 admitted slots on time, none refused, and 7 of 194,203 downlink slots blank |
| Its first six sites on nine cores for 1 s, with a kill; live on a loaded machine, with time stretched 30 times | held. All of 15,131 slots on time, and 50 of 24,317 downlink slots blank |
| The same at true time, on that loaded machine | promises 1 to 4 kept. A fifth of the slots were late, nearly all for the rig, so it says nothing of the pool |
| `peak-cells` with one site of three cells, simulated at 84762b5f | not held: 215 Mbit/s up and 1,530 down a cell, with 1.9% of the downlink refused |
