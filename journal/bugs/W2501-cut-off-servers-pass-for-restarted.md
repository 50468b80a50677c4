# W2501: servers that were only cut off pass for restarted, and a needless page stands

**Status:** mended

**Found by** a model that recorded real processes for 0.7.1.

**How it showed.** Two of three servers were cut off for 0.3 s, and the site's host rebooted meanwhile. All 1,114 acknowledged blocks were delivered. `RanpoolLossNotRuledOut` stood until it was accepted, and the log said "Awaited: none. Restarted: server-0, server-1". Nothing paged if the servers were paused, or if the site rebooted after the cut.

**Cause.** It was the cost of [L106](L106-returned-server-is-a-witness.md)'s fix. A server that had heard nobody for 100 ms took a new life, since another host might have had its address. The upper node then did not count it as a witness.

**Fix.** That rule is deleted. It was older than [recorded starts](../recorded-starts.md#no-guess-from-silence), which tell the upper node of every other host that has served. Three things close what they left: a new folder serves only once the store has entered it, a store with no turn enters nobody, and `ranpool pool advance` gives every server a new life.

**A wrong guess.** This file first said that without the new life, L106 lost 50 to 709 blocks with no page. It did, but only because each host of those tests had a store of its own.

**Test.** `custody.CatchingUp.NothingPagesIfASiteRebootsWhileTwoServersAreOnlyCutOff`. L106's three tests and `tests/faults/test_unentered_folder.py` guard the other side.

**Cost.** A replacement needs the store before it serves.
