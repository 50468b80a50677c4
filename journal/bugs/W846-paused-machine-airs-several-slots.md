# W846: a paused machine airs more old slots than it must

**Status:** open

**Found by** a model that checked the proof in [W13](W13-suspended-host.md).

**How it showed.** On real processes in stretched time, a site was paused for 0.1 s with all its clocks, and heard nobody afterwards. It aired 8 old slots in one play of two. It did not show once its host's clock was set. By reading, a paused upper node likewise [begins calls of its Receiver](../receiver-calls.md) for up to 5 ms.

**Cause.** Both trust a clock that stood still. Only the slot or call that was under way is beyond help.

**Fix, in part.** With `radio.may_pause`, a site airs each slot only after [an answer](../paused-machines.md) to a question that it asked since the last. It stays open without that setting, and for a paused upper node's calls, for which nothing was tried.

**Test.** `faults.machine_that_may_pause_airs_at_most_one_old_slot` and `ru.Paused.*`. `faults.paused_machine_is_told_nothing_and_airs_at_most_one_slot` is marked.
