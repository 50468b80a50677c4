# Changing keys under load

**Problem.** The only answer to a stolen rooftop box was to replace all keys and restart the whole pool. A change must stop no node, survive
the loss of the map's store or of any node at any step, and cost the slot path nothing at other times.

**Options.** Only the chosen one was built.

| option | against it |
| --- | --- |
| New keys go through the store or the fronthaul, wrapped in the old ones | whoever has the old key reads the new one, and a theft is the reason to rotate. Nodes would also have to write their key folder |
| Keys are copied, and the map says which is in use and which sites are revoked | saves two copies a rotation. But no step works while the store is down, a restored store brings a revoked key back, and so does a restart without the store unless each node keeps a second record |
| Keys are copied once, with a time at which all switch | a host that the copy missed is cut off at that time, and nobody can hold it back |
| A bit in the envelope names the key | changes the wire format to save one tag for each sender and step |
| The key file says everything, and nodes read it once a second | chosen. It takes three copies a rotation, and the operator needs a way to copy already |

A node sends with one key and accepts at most one more, so it understands those one step ahead or behind. The command takes the next step only when
every node's metrics show the digest of the last. The metrics are not authenticated, so a false answer can bring a step too early. That cuts a node off, and opens nothing.

**Revocation** is a count for each site in the master's file, which goes into that site's derivation. A list of refused sites would have needed a second step to let the
site back in, and a rotation before it. With a count, other sites' files do not change, and it works in the middle of a rotation.

**A file is read while it is being copied.** Had the new lines followed the bare key, a file cut after its first line would have been a valid one without
revocations, and 0.6.0 would have read every one so. The new form begins with a word and ends with its version. A running node syncs a file before it reports it.

**The slot path.** Each thread had its own expanded copy of every long-lived key, which it could not have replaced without allocating. Now all read one immutable table
through an atomic pointer, and expand a key only to derive a subkey. A key keeps its address, so subkeys stay warm across steps, and those of a retired key
can no longer be named. Tables are never freed, which spares the readers any protocol. In a rotation each thread remembers which key a sender last used.

Median nanoseconds of CPU for a datagram of 100 bytes, from 11 runs of `bench_node` by turns on a heavily loaded Emerald Rapids virtual machine. Single runs are up to 20% from these.

| | seal | open, from 1 sender | from 30 | from 240 | forged |
| --- | --- | --- | --- | --- | --- |
| before | 63 | 63 | 61 | 69 | 295 |
| after | 60 | 56 | 67 | 61 | 469 |

So genuine traffic is a draw. A forgery that names another site than the last costs one more key expansion, and in a rotation it is tried twice.

**Wrong guess.** That moving the check into a function of its own was free, since it was inlined. The first version took 10 to 18 ns more to open a datagram. That went when the
second key got a path of its own and the envelope was returned in place; the two were not timed apart.

**Live**, with time stretched 100 times, on loopback UDP, with 3 servers and 3 sites of two carriers of 51 PRBs, lightly loaded, for 0.3 or 0.4 s of air time. `ranpool check` judged each run.

| | runs | result |
| --- | --- | --- |
| 6 or 7 rotations in a row | 3 | every promise held. No attempt was missed, and no slot was blank |
| one site is revoked, and then given its new key | 4 | no attempt was missed at the other sites, and every acknowledged block came |
| one is revoked, and then removed | 4 | the same, with up to 6 blocks in doubt |
| one is revoked, and left so | 4 | no attempt was missed at the other sites. In two runs, 2 and 4 of its own acknowledged blocks had not come by the end |

Those last blocks wait for a mark that the site can no longer send. So the manual's steps end with a new key or a removal.

**With growth.** A node first derived an added site's key when it met that site, from the master that it had started with, which a rotation makes wrong. Now the
keeper of the key file is told the count of sites before the nodes are, and derives all keys in one place. Without the store, a folder may not know the applied nodes, and
a step would cut them off. So each node reports its version of the configuration, and a later one than the folder's holds the step up. A model found both while merging the two.

**Later.** The files alone let a node that started with an old one accept a revoked key. So [the store names the key](the-store-names-the-key.md) too.

**Not solved.** The simulator seals no ordinary datagram, so the search draws no change of keys.
