# L49: a replaced site gets ACKs through a server that has not heard its replacement

**Status:** open

It is mended where either holder of a block has heard the replacement. Two servers that both have not can still acknowledge.

**Found by** a model that retested L2's and L41's fixes on real processes, with time stretched 10 times. It is older than L41's fix.

**How it showed.** A site was cut off together with one server, and was replaced. The rack returned, and what the replacement sent to that server was lost. The old site got ACKs for as long as that lasted: 198, 201 and 726 blocks were lost with no gap that named them. With no lasting cut, 20 were lost in one play, before the old site was told.

The tripwire was not silent in five plays of the test without the fix: `false_proofs` was 4 each time, one for each user. "Lost in silence" is the judge's term for a block that no gap names, with or without an alarm.

**Cause.** The old site never stopped hearing that server, so it did not join again. The server knew only the old life, and decoded for it. A copy did not say which life of the site it was for, so a server that knew the replacement held it, and the ACK followed. The upper node had ended those users.

**Fix.** A `Copy` names the life that made the attempt. A holder that knows a later one keeps the block, sends no ACK, and answers with an `OutlivedReceipt`, which pairs the block and allows no ACK either. So repair does not wait. Refusing only fresh copies would not do: a receipt names no attempt, so one for a repair could acknowledge the block's next attempt.

**What is left.** Both holders may be unaware: two failure domains were cut off with the site, or the second holder is a spare that the replacement has not yet reached. The first lost about 100 blocks in 3 plays of 3, with the alarm, and `faults.replaced_site_is_served_by_two_servers_that_never_heard_the_other` is marked for it. So stop the old site before its rack is connected again.

**Test.** `faults.replaced_site_is_served_by_a_server_that_never_heard_the_other`, and `PlayedPartner.ACopyForAnEarlierLifeOfTheSiteIsHeldWithNoAck`.

**Cost.** A `Copy` is as long as before: its slot takes six bytes, and its site follows from its user. The receipt for a block of an earlier life is four bytes longer. It brought in [L51](L51-forgotten-life-and-a-cut.md).

**Tried.** Four more bytes in each `Copy` failed `cases.sim-server-takeover-2000` and one seed of `AreOnTimeWithinEachSurge`.
