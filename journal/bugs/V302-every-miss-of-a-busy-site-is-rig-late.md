# V302: `check` calls every missed slot of a busy site rig-late

**Status:** mended

**Found by** a model that [logged when each slot's samples left](../rig-in-the-busy-hour.md#why-slots-were-rig-late).

**How it showed.** In three live runs of 3,600 slots, 12, 4 and 18 missed slots had left their site within 100 us of their time. All were called rig-late, so promise 5 could be kept with ten times the misses that it allows.

**Cause.** Any delay of over 250 us at the site or the switch counted, from a slot's plan to its deadline. A site that makes wide blocks has one in nearly every TDD period. Blank slots were blamed on a busy upper node in the same way.

**Fix.** `rig/check/rig_delay.cpp` counts only delay of the step at which the slot failed, and only if it is more than the pool has to spare there. The times follow from the settings, and these are the defaults'.

| the slot | what counts | must exceed |
| --- | --- | --- |
| had no grant | the site's delay of its plan, and the switch's until the slot's end | 324 us, which a standby has to admit it |
| had a grant | the site's delay from when its last sample was due until that left, and the switch's from the slot's end to the deadline | 458 us, which a partner has to decode it |
| was blank | the upper node's delay of its submission, and the switch's until the slot's start | 507 us, by which the owner's sending may slip |

A site that sleeps in one piece from the standby's turn until the grant or verdict is due also counts, since it may not have read that.

The second checker has the same rule, in `tests/audit/rig_delay.py`.

**Test.** `check.RigDelay.*`, on made-up histories. Two older tests there had the rig late for 300 us, and now for 900 us at the slot's own step.

Seventeen live runs in time stretched 100 times were also checked both ways, on an overloaded host. None changed its exit status, but 14 had too many stalls to pass either way. Stalls are given in air time.

| what was stopped | misses called rig-late before | after |
| --- | --- | --- |
| the sites, the switch or all nodes, for 0.25 to 16 ms | 1,566 | 1,566 |
| the same for up to 4 ms, with packets lost too | 632 | 522, and the rest are `link` |
| each node for its own time of 0.1 to 2 ms | 85 | 79, and the rest are `server_stall` or `no_grant` |

**Left.** No run at true time has been judged by the new rule, so earlier live results for promise 5 may be too kind. The rule also erred towards the rig in two ways, until V760 was mended.

- The switch does not record whose packets it held up, so its delay counts for every site.
- A history lacks the window that a server gave the samples. They are taken to be due a slot after their slot's end, even if that window was longer.
