# L49: a replaced site gets ACKs through a server that has not heard its replacement

**Status:** mended, under the assumption that a replaced node is reconnected before its copies die

**Since the ledger.** The upper node pages while the rack is away. Once the three have their addresses again, they hand over every block and exit with 4. `faults.site_and_two_servers_are_replaced_and_serve_on_in_their_rack` asserts that. The rest of this file describes 0.6.0.

**Found by** a model that retested L2's and L41's fixes on real processes, with time stretched 10 times. It is older than L41's fix.

**How it showed.** A site was cut off together with one server, and was replaced. The rack returned, and what the replacement sent to that server was lost. The old site got ACKs for as long as that lasted: 198, 201 and 726 blocks were lost with no gap that named them. With no lasting cut, 20 were lost in one play, before the old site was told.

The tripwire was not silent in five plays of the test without the fix: `false_proofs` was 4 each time, one for each user. "Lost in silence" is the judge's term for a block that no gap names, with or without an alarm.

**Cause.** The old site never stopped hearing that server, so it did not join again. The server knew only the old life, and decoded for it. A copy did not say which life of the site it was for, so a server that knew the replacement held it, and the ACK followed. The upper node had ended those users.

**Fix.** A `Copy` names the life that made the attempt, and a holder that knows a later one sends no ACK. With [lineages](../lineages.md), the upper node's question about the old users now names the replacement, and a server saves that before it answers.
Users end only once all but one domain have answered, so no two unaware servers are left. Until then their blocks are still delivered. A server with a new disk is told before it holds anything.

**What is left.** The old site and two old servers are cut off together and are all replaced, or a pool of two domains loses the disk of the one that knew. They then see exactly what they see when the rest of the pool has lost power, in which they must serve (P40).
The blocks that they acknowledge meanwhile belong to users that have ended. The site logs that it stops with unsynced blocks, and the upper node raises the alarm if one reaches it.

**Test.** `faults.replaced_site_is_served_by_a_server_that_never_heard_the_other` and `_by_two_servers_`, `custody.Replacement.*`, and `model.lineages_*`. `faults.site_and_two_servers_are_replaced_and_serve_on_in_their_rack` shows what is left.

**Cost.** A server's answer waits for its disk after a replacement, for 250 ms at most.

**Tried.** Four more bytes in each `Copy` failed `cases.sim-server-takeover-2000` and one seed of `AreOnTimeWithinEachSurge`.
On paper: a lease, so that a site or a server stops some time after it last heard its upper node. The replacement could then wait that out, but the same timer would end the uplink in every longer absence of an upper node (P40). Those three nodes get no datagram that differs between the two runs, so any rule that stops them in one stops them in the other.
