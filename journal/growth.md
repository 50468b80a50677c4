# Changing the network under load

## The problem

The counts of nodes and the list of carriers were in every datagram's fingerprint, and sized every table at a node's start. Growth beyond the spares that had been planned took a stop of the whole pool, and two edited files in each folder.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| A rolling restart into a new version | An upper node's restart blanks its sites, and a site's stops all of its cells |
| Build each node anew inside its process | The same to its peers. A server would also drop its held blocks |
| Switch all nodes at an agreed slot | It needs every node's word, so one that is down or cut off stops the change |
| Hide spares up to the limits in every pool | Each site's share of the link is one over the count of sites, and an application would be asked for 10,000 ledgers |
| Let versions work together, and have each part grow in a turn of its own | A stale version then costs only time, as a stale map does |

## What makes versions compatible

Whatever gives a message or a stored block its meaning is chosen once. A user's number rests on `carriers_per_site`, so that is fixed. A site's shard and first upper node used to follow from the counts. Another count would have left its held blocks in a shard that no census asks, and its ledger with a node that no longer has the site. Both are now stored for each site.
A carrier's number keeps its spacing, duplex, antennas, layers and block check, even once it is removed. Its width may change, because no message's meaning depends on it.

The fingerprint is still that of the folder's `pool.yaml`, which is version 0. Dropping the counts from it altogether was considered. Two folders that differ by a slip would then deal sites to different shards, and nobody would be told.

The ledger's roll already keeps a site from using a server that its upper node has not saved. Reading a ledger cut the roll down to the known servers, though. An upper node with an old folder could then have ended a user whose blocks lay on two new servers. So the rest of the roll is kept, and no census ends until the node knows those servers. A spool with blocks of an unknown site already counted as unread.

## What the nodes do

A shard, a site and an endpoint each have one writer, so each gets a copy of the settings and grows its own tables, with no lock. The few tables that threads share are sized for the limits: liveness, the cores' exchanges and the routes. Simulated nodes have neither, so no simulated figure changed.

One bad entry ends the reading of its datagram, and an upper node's datagram has many sites. An unknown site is therefore skipped, where it was an error. A plan is still refused whole for one block beyond its carrier. So servers never narrow a carrier within a life, and programs are told of a change 1.5 s late. Without that delay, the test of carriers on the virtual clock failed in 2 of 10 orders of reading.

The configuration is a key of its own. In the map, it would have been read by every node every second.

## Wrong guesses

- `DurableApplication` took a claim after its first call for a second run, and would have thrown at the first new site.
- The carriers' counters were found modulo their number, so a new site would have counted towards an old one's cells.
- An upper node confirms a block to the other holder that a release names, through a table of the servers that it knows.

A model found all three by reading, before any test ran.

## A month's work

`tests/faults/release_month.py` doubles 3 servers and 2 sites, widens a cell, moves a server, drains an upper node and rotates the keys. Each node has a network namespace, and each cell has one small block each way in every slot. These runs were on a shared Emerald Rapids virtual machine, with time stretched 100 times.

| in the middle of each step | runs | slots missed in each run |
| --- | --- | --- |
| nothing | 6 | 0 in five runs and 11 in one, of about 15,000 |
| etcd is down | 2 | 0 and 25, of about 26,000 |
| a node is killed | 1 | 1,058 of 26,000. All but 5 were in the steps that killed a site or an upper node |

No acknowledged block was lost. Each run that missed slots also missed some in a first step that does nothing, and the hypervisor then took up to a third of the CPUs. Stretched only 50 times, four undisturbed runs missed 0, 20, 26 and 78.

## The search

Three in ten `stale` schedules try to add servers, sites and upper nodes, in up to three versions, among restarts, old folders, splits and late readers. In 4,500 schedules a pool grew 1,499 times. Two failed without any growth, by a mistake of the checker that has been mended.

In a simulated doubling of 24 sites on 4 servers, no old site had a blank slot, and no attempt was missed. The rig's new sites all started with a backlog, and 5 of the 24 old ones had some attempts refused. Planned spares gave the same totals.

## Not done

- The search draws no change of carriers. Whole pools take those on the tests' virtual clock, which has no link rates or core time, and as live processes in stretched time. Nothing was measured at true time.
- In 200 schedules on that clock, servers and the upper node restarted with any version under 1% loss, and every acknowledged block came once. No site reboots in them, so no test is known to fail without the rule that keeps the roll.
- Nearly every site's pair moves when a count changes, since the placement is computed afresh. Each moves as it does to a server that has returned. Keeping the old pairs would need them stored too.
- Under DPDK, running servers do not join the multicast groups of new ones. No change was played under DPDK at all.
