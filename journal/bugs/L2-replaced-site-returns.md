# L2: a replaced site returns, and its acknowledged blocks are dropped

**Status:** mended

**Found by** a model, on real processes (`replaced_site_returns`).

**How it showed.** About 1,900 blocks a second got an ACK and were never delivered, with no alarm.

**Cause.** Any process that was told of a later life took the next number and carried on.

**Fix.** `Superseded` says when the other start was first and last heard. If that was after this one began, by both a span and a reading of the clock, the node stops with exit 4. In case nobody remembers the replacement, a site that has heard nobody for 100 ms, or whose life was raised, joins again.

**Test.** `tests/faults/test_replaced_nodes.py`, `incarnations.EveryKind/Replaced.*`, `custody.Views.ASiteThatWasCutOffTakesNoAckUntilItHasJoinedAgain`, and `model.needs_LEASE`.

**Cost.** A site that is cut off or paused for 100 ms while its upper node is away serves nobody until that is back. A node whose replacement has gone again must be started by hand. If the first host has taken the address back, the replacement hears nothing until the network has learnt it again. In one of four plays with `CASE=paused`, one acknowledged block was still waiting at the end, with no gap; that outage is the likely cause, and it was not traced.

**Tried.** Measuring a start's age on the node's and the host's clocks. Both jump when a pool that started behind joins a later time, and a rebooted site then stopped. The age is now on a clock that nobody steps.
