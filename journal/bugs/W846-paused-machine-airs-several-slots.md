# W846: a paused machine airs more old slots than it must

**Status:** mended, by a contract that the radio and the `Receiver` keep

**Found by** a model that checked the proof in [W13](W13-suspended-host.md).

**How it showed.** On real processes in stretched time, a site was paused for 0.1 s with all its clocks, and heard nobody afterwards. It aired 8 old slots in one play of two. A paused upper node likewise [begins calls of its Receiver](../receiver-calls.md) for up to 5 ms.

**Cause.** Both trust a clock that stood still.

**Why no program can mend it alone.** Take a history in which the site hands over slot N in time. Take another that is the same up to the program's last read before that call, and then has the pause. The program cannot tell them apart, so it makes the call in both. To wait for something first only moves the last read. [The full argument](../what-no-pool-can-tell.md#a-machine-that-is-paused-with-all-its-clocks) covers a `Receiver` too.

**Tried.** 0.7.1 aired each slot only after a server's answer. That left one old slot, and several if a server was paused too. [It is deleted](../paused-machines.md).

**Fix.** `transmit` must air a slot at its own time or refuse it, by a clock outside the machine, and returns which it did. The site counts a refusal in `slots_refused_by_radio`, and reports the slot as blank. A replaced upper node's calls repeat its successor's records under the same numbers, so a `Receiver` fences by number.

**Test.** `faults.paused_machine_is_told_nothing_and_its_radio_airs_no_old_slot` and `faults.machine_that_is_paused_with_the_whole_pool_airs_no_old_slot` have a radio whose clock runs on. They allow no old slot, where the tests before them allowed one. `ru.Gate.ASlotThatTheRadioRefusesByItsOwnClockIsCountedAndToldAsBlank` has the report, and `durable.PausedMachine.TakesOnlyRecordsThatItsSuccessorHasUnderTheSameNumbers` the upper node.

**Cost.** A radio with no clock of its own airs more old slots after such a pause than in 0.7.1. If a whole pool is paused and its hosts' clocks are set, the downlink is blank for the second until the pool follows them.
