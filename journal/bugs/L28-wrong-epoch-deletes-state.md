# L28: one start with a wrong `epoch_ns` deletes a site's state

**Status:** mended

**Found by** a model that played an operator's slips on 0.3.0.

**How it showed.** With the servers' disks lost too, 318 to 603 blocks were lost.

**Cause.** A state of another epoch was taken for stale, and removed.

**Fix.** A state of this boot and another epoch is exit 2 if it is in use, or if a site in it has had an ACK or an upper node a block. So is one of a later release.

**Test.** `faults.site_has_a_wrong_epoch_at_one_start`, and `operate.Guards.AStaleStateIsReplacedButOneThatAMistakeWouldLoseIsKept`.

**Cost.** Before a new pool starts on a host that has not rebooted, the operator removes the old one's state.

**Tried.** Refusing every state of another epoch. The empty state that a wrong start leaves then kept the right start out, which `faults.server_has_a_wrong_epoch_at_one_start` showed.
