# L46: cursors that are too high are believed, and new blocks are dropped in silence

**Status:** open

**Found by** a model that checked the replaced test of [L15](L15-foreign-cursors.md), and played its first workload again on real processes.

**How it showed.** An application came back with each cursor 5,000 too high. The upper node ran on with no error and no alarm, and acknowledged blocks were not delivered.

**Cause.** Only the epoch in the application's record tells another run's state. So two states pass: another run's cursors beside this pool's own record, and another run's state with no record, as 0.3.0 saved it, at an upper node that is new or has rebooted.

**Fix.** None. The manual assumes that an application returns what it saved, which rules out the first state and not the second.

**Test.** `faults.application_has_longer_cursors_beside_this_pools_record` and `application_has_longer_cursors_and_no_record_after_a_reboot`, both marked as open.

**Cost.** None.

**Tried.** L15's first fix refused the first state, and with it a host that was rolled back to a snapshot, which must start. It was undone. For the second state there was no time.
