# Asking whether a ledger is a backup

## The problem

The map's store tells ledgers apart only by their [turn](turns.md), and a turn may last for months. A backup from within it started, and took the `Receiver` back ([W463](bugs/W463-backup-of-the-last-turn-is-restored.md)). The census could show that afterwards, unless the last missing block had come again by then ([L1003](bugs/L1003-restore-beside-a-cloned-site.md)).

0.7.1 asked the servers, but went on after 10 ms of silence, or 100 ms if none answered. It also went on if they had restarted, and so remembered nothing.

## What was chosen

A copy is freed only once the ledger lists it, so a ledger that lacks a freed one has gone back. A node asks before it takes a turn, and before `resume`. It goes on with any of three proofs:

| Proof | Why it holds |
| --- | --- |
| All servers outside one failure domain answer from the boot that the roll has. They name what the ledger's last writer had them free | Each copy had holders in two domains. `Witnesses` decides this, as it does for the census and the alarm |
| The site answers from the memory of every unsettled run. It names how far it has freed each place's samples | Each block had a third copy there |
| The ledger has no unsettled run, and the servers that answer know nothing against it | No new run serves before its turn, so the store would refuse an older ledger. [A restore ends this proof](bugs/L8101-backup-of-a-stopped-pool.md) |

The site is asked only if the servers have given no proof in 4 ms. So a usual start costs what it did, and a faulty site cannot refuse it.

With no proof the node raises `RanpoolLossNotRuledOut`, and then goes on. It does so after a second, or as soon as all have answered in vain, as after a blackout. The ledger keeps the tenths of a second that have passed, so a node that keeps restarting pages too. It goes on asking the servers, and an answer that comes later pages.

The first version waited the whole second in two more cases, and failed three tests that hold a start to 10, 60 and 150 ms. In two of them a site had rebooted beside a split, and the upper node's last life was still waiting for those servers. In the third the site had been removed, and all servers had restarted. Both cases now page after about 20 ms. To page early for every rebooted site would have made a short stall of two servers page.

The second version still waited that second if the site had answered from a new memory, while a server was silent. That kept the site's new users waiting, and 9 of 800 fresh schedules of the other kinds than `ledger` failed for it, as did five tests. Now the node pages 10 ms after the servers' last answer whenever the site has answered in vain. The page ends if the silent servers then give their proof. The price is the one just named: a stall of two servers, while both the upper node and the site start, pages for a moment. None of 1,200 schedules failed after that.

**It needs no page of its own.** No proof means an unsettled run, too few witnesses, and no site that vouches. That is just when the alarm pages after a second. So only the order has changed, and the page ends as it always did.

## Options

Only the first was run.

| Option | Why not |
| --- | --- |
| Wait 100 ms for any two silent domains, and ask no site | A takeover with most servers down missed its 130 ms, and a rebooted site beside a split its 60 ms |
| Wait without end, or refuse | Each power cut would need an operator before any cell serves |
| Page with `RanpoolLedgerBehind` | That ends every user, and a blackout would take two pages |
| Ask the site on, as the servers are | Once the node serves, the site frees blocks that the ledger lacked when it was read. Its marks show a loss then anyway |
| Ask between the turn and `resume` | The backup would have taken the turn, and the latest ledger would need an `adopt` |
| Judge all freed copies, as the census does | Servers remember what a ledger had that was given up, so an adopted one could be refused at each start. For the same reason a site's word refuses no ledger that is known to be behind |
| Use the census itself | A server answers that only to the start and the tenure that it follows. A start that is about to be refused must displace neither |
| A turn every 30 s | It [filled etcd](bugs/H800-idle-pool-fills-etcd.md) in an earlier attempt |

## What it costs

A start or a takeover takes one more round trip to the servers for each 256 freed copies that one of them names, or to the site for each 96 places. Until all have answered, the node keeps a copy of the ledger's spans.

If a site and servers of two failure domains are silent, the node waits a second. One that shares no storage serves none of its sites meanwhile, since they may have one log.
