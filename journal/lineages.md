# Lineages

**Problem.** A replaced node was known only to the peers that had heard its replacement, and only until they restarted. A start could not tell "I replace that node" from "I was replaced", since both show as a peer that knows another life.
Three patches in a row each moved the bug (L41, L48, L49).

**Choice.** A folder on a host has a lineage: the life in which the node first ran from it. Peers ask each new start for it, save it, and pass it on. Whatever depends on a replacement being known waits until enough failure domains know.
[Turns](turns.md) has the rules that hold now.

A new lineage is a guess by the host's clock, and the first peers that know a higher one raise it. One that was read from disk is never raised. So a wrong clock costs a round trip.
If none of its first peers knows the predecessor and its clock is behind that one's first start, a replacement can later be stopped by mistake. That is loud, and the message says what to do.

## The model

`tests/model/lineages.pml` has a replaced site and a replaced server, among three servers that restart and lose their disks. It holds in 288,658 states with three faults, and each of nine rules, taken away, gives a loss.
It does not have the order of lineages, pools of two domains or several upper nodes. `tests/incarnations` and `custody.Seeds/ReplacementSearch` play the order.

## Options that lost

| Option | Verdict |
| --- | --- |
| The lineage in every envelope | built. Its four bytes failed `server.SlowSpell.*`, and 0.4.0's datagrams could no longer be explained as a mismatch. A question and an answer for each start cost nothing on the slot path, and also end H44 |
| The site's latest start in every `Vouch` | built. `cases.sim-server-takeover-2000` failed. It is now a message of its own, which only nodes with lineages send |
| A new lineage may be raised for its first 100 ms | built. A node that was replaced within that time leapfrogged its replacement. It now also stops if the other has run since it began |
| A replacement is not welcomed until a quorum knows | not built. Only the end of the old users needs that, and new users can start beside them |
| A new lineage at every reboot | not built. A host that is rolled back to a snapshot could not start |
| The lineage in `node-state` | not built. That is kept in memory, and L42 is a reboot |

## Wrong guesses

- That the timers could go. One disk can run twice, as a virtual machine's does when its hypervisor is taken for dead, and then both starts have one lineage. The rule of the later start, and a server's two limits of silence, stay for that.
