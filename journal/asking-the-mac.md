# The site asks its MAC about a block, and does not guess

## The problem

A user's later blocks wait for an unacknowledged one. If the MAC has dropped that one without a word, they wait for ever. If the site gives it up and the MAC has not, the application gets a needless gap.

Until 0.7.1, `Site::will_resend` had a default of false, and the site tried to ask only when that was probably right. It counted 200 uplink slots, and began again or stood still for seven reasons: a resent block of that UE, no room beside other UEs' blocks, a short credit, a block that waits for its mark, an outage of the pool, joining, and a block from before a restart. Each reason was the fix of a bug: L45, L47, L50, H93, H106, H220 and H345 among them.

The last two bugs could not both be fixed. [W1310](bugs/W1310-site-gives-up-blocks-that-its-mac-resends.md) wanted a longer wait, and [H1200](bugs/H1200-patience-counts-only-uplink-slots.md) a shorter one. A MAC that has dropped a block makes the same calls as one that will come back to it.

## The options

| Option | Verdict |
| --- | --- |
| Count all slots, and not only uplink slots | Built for 0.7.1, and undone. It left a MAC 40 chances under `DDDSU`, and caused a case of W1310 |
| A default of true | Not built. No block is given up wrongly, but a MAC that drops in silence stalls its user for good, after an upgrade that compiled |
| Delete the call, and demand `give_up` | Not built. It fails in the same silent way |
| No default | Chosen. A MAC that has not answered does not compile, and the answer is one line |

## The rule

Every 16 uplink slots of a carrier, the site asks about each block that has been unscheduled for 16 since its NACK, if something waits for it. That is a later block that has passed or was turned away, a full window, or a drain. So a dropped block goes 16 to 32 uplink slots after its NACK, however busy the cell is.

The 16 no longer decides any answer. It only keeps the calls few, since a MAC's usual retransmission comes sooner.

## What went

All seven reasons, `Outcome::waits_for_mark` with the two tests in `Custody` that fed it, and the stored `UeWindow::widest`, whose two bytes are padding again.

## The cost

A MAC that answers false for a block that it still has loses that block after 8 ms, where it had 100 ms. It gets an error that names `will_resend`. No acknowledged block is touched.

Two MACs in the tests answered false out of habit, and resent anyway. They now answer by their own tables.
