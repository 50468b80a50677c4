# Turns and folder ids

## The problem

0.6.0 told a replaced node from a restarted one by [lineages](lineages.md): files that were named by the host's id and name, which every peer saved and passed on. L60, L68, L93, H55, H59, H62 and O34 were open, and L68 showed that no such file can tell two clones apart. [The ledger](ledger.md) drops no copy on anybody's word, so a replaced server or site no longer has to be stopped in order to lose nothing. Only two applications must be kept apart.

## What was chosen

- **Lives** only order starts. Whoever hears that a higher life is followed has the address, and takes a higher one. An upper node does so only after a further turn, and until then reads nothing of that peer. The first version lacked that last rule, and a unit test showed a replaced node with no store taking blocks, since peers send to the address whichever start they follow.
- **Turns** are swapped by the map's follower, which a wish wakes. All wishes of one look are one write.
- **Folder ids** are entered by a server itself, once it has heard a peer, and by an upper node for its sites. So a start that lacks the address retires nobody.

The simulator runs the same follower and `Incarnations` as a live node. Its store answers a wish after 1 ms.

## Where the turns lie

These sizes are computed, not measured. A turn and a folder id take about 80 bytes a site, and a turn changes whenever a site starts.

| option | cost |
| --- | --- |
| In the map | Every node reads every change. At 2,000 sites, one site's start has 2,000 nodes read 160 kB each |
| **A second document** | Only upper nodes read it, and each server once. etcd's users need the key as a prefix, which is an upgrade step |
| A key for each site | A start of 2,000 sites needs a transaction of 2,000 keys, or as many files and syncs |

Retired ids are in the map, since each node must see its own, and they change only at a replacement. That takes two writes. The map comes first, so a crash between them is made good by the next look.

## When a retired node stops

It drains like any other, and stops once it has left. One that lacks the address never gets an answer. It stops after 3 s with no progress, unless that would drop a copy that is only in its memory.

## Wrong guesses

- A retired node would always learn of it from the store. It cannot reach the store once its address has gone ([H96](bugs/H96-two-starts-outbid-each-other.md)).
- A server's boot in the roll would show that it had served throughout ([L106](bugs/L106-returned-server-is-a-witness.md)).

## What it costs

- An upper node cannot start without the store.
- A pool whose hosts each have a copy of the folder, and no etcd, has no common store. 0.6.0 stopped its replaced nodes, and this does not. The fault tests that expect a stop now use etcd or a shared folder.
- A node forgets at a restart how far it had followed the map, so it obeys a store that has gone back meanwhile. That can make blocks late, and drops none.

## The exact rules in 0.7.0

**A server or a site** keeps a random id in `DIR/NODE.id`. Once it has heard its peers and the store is reachable, a new id *retires* the last. A site's upper node writes that for it. The map lists retired ids, and its version does not move.

| a node | does this |
| --- | --- |
| is retired | It learns that from the store, or from a peer that has read it. It takes no new work, hands over its blocks, and exits with 4. Without the address it can only send them, and exits after 3 s with no progress. It then runs on only if it has blocks that are in neither a spool nor a state file |
| hears of that from nobody | It serves whoever it reaches, and its blocks count. A host whose address has gone to its replacement is in that case, so give it the address for a moment, or `ranpool salvage` its spool |
| cannot save an id | It logs that, and serves. It retires nobody, and cannot be retired |
| shares its id with another, by a shared or cloned folder | Whichever has the address serves, so only one may have it at a time |
