# Sharing the link without a master

The guarantee and the dealing tree are still in use. [One ledger](one-ledger.md) has replaced the 32 levels, the credit and the governor.

**Problem.** Forty servers admit blocks onto one link, each slot, with about 900 us to agree. Together they must not grant more
than the link carries, whatever messages are lost, and a surge must neither waste the link nor push bystanders off it.

## Whose guarantee

| option | what goes wrong |
| --- | --- |
| Each server has a fixed share | A dead server's share is lost: a third of the link with three servers |
| Each site has a share, which whoever admits may spend | The owner lends it out, dies, and the standby spends it again |
| **Each site's share goes to the one owner that its plan names for that slot** | A standby that covers admission has only its own sites' leftovers, for the 4 ms until the pair changes |

The plan is sent once, so exactly one server gets each share. The dealer hands down only what was given up to it, so any tree, any
choice of dealer and any loss is safe, and no election is needed.

**A first design was unsafe on paper.** Servers were to report their whole supply and demand, and fall back to their guarantee if no
answer came. But a lost *answer* then spends bytes that the dealer has already lent. So a server pays for what it can first, reports
only the rest, and never gets reported bytes back except in an answer.

**Whole blocks.** With byte-exact guarantees each of 30 surging servers would strand half a block, about 17% of the link. A server
packs whole blocks and gives up the remainder, and at the level where bytes run out the dealer serves children whole, in turn. The
simulated stadium fills 94% of the link, against a cap of 98%.

## Who goes first

Plain max-min fairness cannot tell a bystander's burst from a surge: both want a full carrier. A block's level therefore counts its
site's demand over the last 32 slots too, against the site's usual demand, and improves as it is refused. Bystanders had 0.01 to 0.03%
of their attempts refused in the stadium.

The usual demand was first a share of the *link*. With a 400 Gbit/s link and cores running out, no site ever looked like a surge and 8% of
bystanders' attempts were refused. It is now the smaller of a link share and a core share, which gave 0.15%.

## A link that slows

The usable share falls while the quickest round trip of four slots shows a queue. A round trip needs no agreement between clocks.
This signal was wrong three times, and each time a false alarm did far more harm than a slow link:

| measured | result |
| --- | --- |
| Up to when the server *handles* the plan, so that a swamped server would ease off too | Plans come at the slot boundary, when a server is busiest. Simulated, with 10 servers: the share fell to its floor and 99% of PRBs were refused, on a pool that had held |
| From when the sender's *turn began* | Live, a long turn looked like a queue. After one stall 98.6% of PRBs were refused for the rest of the run, with the link 18% full |
| A cut on the first window with a queue | One stall of the switch emulator would cost 200 ms of refusals |

Datagrams are now dated as they leave, a cut needs two windows, and a delay that survives cuts to the floor is taken for the path's own.
In `scenarios/slow-link.yaml` gentle cuts of 25% missed 0.2% of slots while the queue built up; halving when the queue is deep missed none on that seed.
Seeds 2 to 4 still miss 1,200 to 2,300 slots.

## Time for the tree

Hops were first given 67 us each. Live, a server's rounds are 60 us apart and a busy site sends its plan late, so reports missed the deal:
most of the 0.35 to 0.5% of PRBs refused at 48 sites were refused for a link that was 45% used, where the simulator refused under 0.01%. The hops now share all the time that there
is, and the dealer keeps a share for a child that usually reports. That made a waiting dealer silent for over a slot, and its children left it,
so it now sends a heartbeat while it waits.

## The exact rules in 0.7.0

Each site brings an equal share of link bytes to its owner, or to its standby if the owner is silent to both the standby and the site. With fewer sites than servers, 1/32 of the uplink's share always goes to the standby, and a server keeps back half of what it last left unused, in case the dealer dies. The owner pays for conforming blocks, and gives up the rest to a tree of dealers, which hand down only what was given up: to conforming blocks first, then to excess.
So grants stay within the link whatever is lost. The top dealer may lend one overdue block that later slots repay. With a stretched window, a wide block must first have waited for 64 slots. A downlink slot that is encoded late is sent faster only as far as the link has room.
A short `downlink.lead_slots` leaves less than a slot to send in, and the downlink then has that much less of the link.
