# L46: cursors that are too high are believed, and new blocks are dropped in silence

**Status:** open

**Found by** a model that checked the replaced test of [L15](L15-foreign-cursors.md), and played its first workload again on real processes.

**How it showed.** An application came back with each cursor 5,000 too high. The upper node ran on with no error and no alarm, and acknowledged blocks were not delivered.

**Cause.** Only the epoch in the application's record tells another run's state. So two states pass: another run's cursors beside this pool's own record, and another run's state with no record, as 0.3.0 saved it, at an upper node that is new or has rebooted.

**Fix.** In part. A site that has been welcomed in this start knows which blocks it has sent. A `Safe` beyond them frees nothing, and makes it join again. It takes no such `Welcome`, and answers with `Disowned`, for which the upper node raises the alarm. The site then acknowledges nothing and keeps its samples. Once the upper node starts with the right cursors, every block comes.

**Open:**
- A site that starts while the cursors are wrong takes its own state for an old copy. Its undelivered blocks are dropped, and if it had not disowned the cursors before, there is no alarm.
- A cursor that the site's mark has already reached is believed.
- A cursor in a later generation looks like the work of a replacement. By the code, the site's users are ended, with the alarm if a block was not yet safe. No test plays that.
- The upper node still confirms to the servers, so the site's samples are the only copy until the cursors are put right.
- The alarm is `users_cut_short`, whose text does not name the cursors.

**Test.** `faults.application_has_longer_cursors_beside_this_pools_record` and `application_has_longer_cursors_and_no_record_after_a_reboot`, which now also put the cursors right and expect every block. The first open part: `application_has_longer_cursors_as_its_site_restarts`, which is marked.

**Cost.** One new message, sent only in this fault. The site serves nobody until the cursors are put right or it is restarted.

**Tried.** L15's first fix refused the first state, and with it a host that was rolled back to a snapshot, which must start. It was undone. On paper only: confirming nothing until the site has vouched for a cursor, which would fill the servers while a site is away.
