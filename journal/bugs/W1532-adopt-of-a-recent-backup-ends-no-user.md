# W1532: the `adopt` of a recent backup ended no user

**Status:** mended

**Found by** a model that followed the manual on the real programs.

**How it showed.** The users went on after a gap, though the manual says that they end. The alert fired.

**Cause.** The backup was from within the last turn, so it passed for the latest ledger, which cancels an `adopt` ([W463](W463-backup-of-the-last-turn-is-restored.md)).

**Fix.** [The inquiry](../inquiry.md) shows it to be a backup, so the `adopt` counts. What is left of W463 is left of this too.

**Test.** `faults.adopt_of_a_backup_from_the_last_turn_ends_the_users`.

**Cost.** None beyond the inquiry's.
