# W846: a paused machine airs more old slots than it must

**Status:** open

**Found by** a model that checked the proof in [W13](W13-suspended-host.md).

**How it showed.** On real processes in stretched time, a site was paused for 0.1 s with all its clocks, and heard nobody afterwards. It aired 8 old slots in one play of two. It did not show once its host's clock was set. By reading, a paused upper node likewise [begins calls of its Receiver](../receiver-calls.md) for up to 5 ms.

**Cause.** Both trust a clock that stood still. Only the slot or call that was under way is beyond help.

**Fix, in part.** In a pool on several hosts, a site in a virtual machine airs each slot only after [an answer](../paused-machines.md) to a question that it asked since the last. That needs no setting.

Any paused virtual site can still air that one slot, or a round trip's worth on 20 km of fibre or more. The bug also stays open for a site that is paused together with one of its servers, whose answer then shows nothing. To stay blank after each step of the host's clock would cost a second of downlink whenever all hosts step. It also stays open for a paused upper node's calls. That would take a look at the storage before each record, which was not tried.

**Test.** `faults.paused_machine_is_told_nothing_and_airs_at_most_one_slot` and `ru.Paused.*`. `faults.machine_that_is_paused_with_the_whole_pool_airs_at_most_one_old_slot` is marked. The upper node's case has none.

**Cost.** Two pings a slot, and [more blank slots](../paused-machines.md#who-pays-for-it) on a busy host.
