# L1000: the heir of a drain hides a loss

**Status:** mended

**Found by** a model that checked the clients' record on real processes.

**How it showed.** A server joined while the upper node was down, and a holder drained to it. The site and both heirs were then destroyed. The users ended as settled, with no page.

**Cause.** The roll struck off the drained server, and guessed at its heirs from when each server was first heard. The guess missed an heir that had been removed since, one that had entered the roll in a later boot, and all of them after a restart of the upper node.

**Fix.** The guess is deleted. A drained server names the boots that took its blocks, to the upper nodes and in the map. The roll takes them in as it strikes that server off. An heir that it has in another boot counts as restarted.

**Test.** `upper.Alarm.AnHeirThatIsRemovedUnheardCountsAsLost`, and the test before it.
