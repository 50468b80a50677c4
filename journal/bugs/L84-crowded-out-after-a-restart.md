# L84: after a site's restart, blocks that other UEs' retransmissions crowd out are given up

**Status:** mended

**Found by** a model that tested the library and `ranpool upper` on real processes, with time stretched 10 times. It is the rest of [L50](L50-resending-by-process.md).

**How it showed.** A MAC served its UEs by priority, and the first one's retransmissions filled the carrier. The site restarted with its UEs. 100 ms later 1 to 3 unacknowledged blocks of other UEs were given up, in 5 plays of 7.

**Cause.** A block's size was known only to the life that had sent it, so an earlier one seemed to fit anywhere.

**Fix.** Each UE's window keeps the size of its widest open block, in two bytes that were padding. A block from an earlier life counts as that wide, unless its kept samples say ([H68](H68-dropped-block-after-an-upgrade.md)).

**Test.** `fapi.OwnMac.NorIsOneFromBeforeARestart`.

**Cost.** A MAC that drops such a block in silence waits longer for it to be given up, if other UEs' retransmissions often leave less room than that.

**Since.** A change of size across a restart is refused ([L88](L88-block-resized-across-a-restart.md)).

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
