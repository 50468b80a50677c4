# Asking the servers whether a ledger is a backup

## The problem

The map's store tells ledgers apart only by their [turn](turns.md), and a turn may last for months. A backup from within it started, and took the `Receiver` back ([W463](bugs/W463-backup-of-the-last-turn-is-restored.md)). The census could show that afterwards, unless the last missing block had come again by then ([L1003](bugs/L1003-restore-beside-a-cloned-site.md)).

## What was chosen

A ledger names its last writer. A node that reads it asks the servers of its roll which copies that writer had them free. A writer frees only what its ledger lists, so a ledger that lacks one has gone back. The node asks before it takes a turn, and before `resume`.

It goes on once all servers outside one failure domain have answered from the boot that the roll has. So one dead server costs no time. Otherwise it waits 10 ms after the last answer, or 100 ms if there is none. It goes on asking the rest, and an answer that comes later pages.

## Options

Only the first was run.

| Option | Why not |
| --- | --- |
| Wait 100 ms for any two silent domains | A takeover with most servers down missed its 130 ms, and a rebooted site beside a split its 60 ms. Tests hold both |
| Wait for them without end | The node would neither page nor serve with the servers that it has |
| Ask between the turn and `resume` | The backup would have taken the turn, and the latest ledger would need an `adopt` |
| Judge all freed copies, as the census does | Servers remember what a ledger had that was given up, so an adopted one could be refused at each start |
| Use the census itself | A server answers that only to the start and the tenure that it follows. A start that is about to be refused must displace neither |
| A turn every 30 s | It [filled etcd](bugs/H800-idle-pool-fills-etcd.md) in an earlier attempt |

## What it costs

A start or a takeover takes one more round trip to the servers for each 256 freed copies that one of them names. Until all have answered, the node keeps a copy of the ledger's spans.
