# One gate for datagrams

**Problem.** A model found seven ways to stop or fool the pool with no key, or with one site's, and a review listed 19 places with the same mistakes. Readiness and witnesses were updated between four checks of "is this sender current?".

`HostedNode::hand_in` now judges each sealed datagram once, and the simulator calls the same `Senders::judge`.

| It is | when | and may |
| --- | --- | --- |
| rejected | its keyed check fails | be counted |
| a replay | it was sent 100 ms before its sender's newest, or is no newer and comes 100 ms after it | be counted |
| fresh | it is its sender's newest, has this pool's settings, and is under 2 s old | also be a sign of life |
| unproven | otherwise | be read, as a network's duplicate is |

`/readyz`, `hears_nobody`, a server's standing as a witness and its folder's place in the map go by fresh datagrams alone. `Incarnations` still decides which start is present, since it must answer the others. The checks in `Liveness` and `Relayer` remain too, since they notice a new life.

| Option | Verdict |
| --- | --- |
| Move `note_reached` after `accepts`, as the review advised | done, and not enough: the last datagram of a current start passed for ever |
| A window over nonces, as in IPsec | not built. A sender has a series for each thread, and a receiver sees only some of each, on several shards |
| A challenge for each sign of life | not built. It needs both directions, so a one-way cut would look like silence |
| Drop all that is over 2 s old | rejected. A peer whose clock is far behind must be heard, to be told the time |

A process that has just started knows no sender's newest. Its own clock tells it of a recording, but not of a recorded probe, each of which it would take once.

## The 19 places

| Place | Outcome |
| --- | --- |
| A forged fingerprint | [S550](bugs/S550-unsealed-datagrams-stop-nodes.md) |
| Pieces; bundles | [S563](bugs/S563-pieces-and-bundles-crowd-out.md), and below |
| A derivation for each new salt; frames on another VLAN | below |
| Connections to the metrics | [S564](bugs/S564-connections-evict-a-scrape.md) |
| A site moves the time | [S551](bugs/S551-one-site-moves-the-time.md) |
| has refused samples decoded | [S557](bugs/S557-refused-samples-are-decoded.md) |
| fills held memory; fills the arenas | [S558](bugs/S558-one-site-fills-held-memory.md), [T559](bugs/T559-soft-state-fills-a-shard.md) |
| hides a queue | [S567](bugs/S567-one-site-hides-a-queue.md) |
| holds up a drain | [H560](bugs/H560-a-site-holds-up-a-drain.md) |
| grows the map; forces writes | [S553](bugs/S553-a-site-fills-the-store.md) |
| unseats its upper node | [S552](bugs/S552-one-sites-term.md) |
| deafens its process | [S554](bugs/S554-one-key-deafens-a-process.md) |
| plans to every server; raises false pages; evicts subkeys | below |

## What only the network can bound

These are arguments, and were not measured again.

- **Derivations.** A forgery cannot be known without its subkey. That took [469 ns](changing-keys.md), about what the kernel takes to receive the packet. So it is a flood like any other.
- **Pieces.** To join a datagram, a forged piece needs its whole envelope, with the nanosecond of its sending. So the forger must be on the path, where it could drop the datagram. To displace one takes 128 packets between two pieces that left back to back. A tag on each piece would not help, since 128 recorded pieces do the same.
- **Plans to every server.** No server knows what a site has asked of the others. What it is granted it must also send, so a policer on its port bounds both.

## What is harmless

- **Frames on another VLAN** are counted and logged. No alert or decision reads that counter, but for the wording of why a node hears nobody.
- **False marks and probes** raise pages, and silence none. They are about that site's own blocks and path, and a site that really lost a block would say the same.
- **Evicting subkeys.** The cache is first in, first out, and larger than all that honest senders need. To make them derive each once more, a site must cause more derivations itself. So it at most doubles what the same packets cost with no key.
- **A made-up folder** retires the site's real one, as any replacement does. The real site then exits, and says which file to remove.

## Every kind of message

The first seeded tests changed messages that they had overheard, and made up the other kinds with random lengths. So rare kinds seldom got past the check of their length. `mutated_traffic` now reads the list of kinds from the protocol's headers, and sends each whole, with every field at an edge or at a true value. It does so as a site and as a DU's upper node. That found nothing.
