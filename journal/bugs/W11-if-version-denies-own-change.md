# W11: `--if-version` says that it refused a change that it made

**Status:** mended

**Found by** a model, on real processes (`if_version_denies_own_change`).

**How it showed.** Exit 2, with the server drained.

**Cause.** After a lost answer, the command knew its own write only if nobody had written since.

**Fix.** After a failed comparison it reads back to the write that followed the one that it expected. If etcd has compacted that, it exits with 3.

**Test.** `faults.answer_to_a_conditional_drain_is_lost`, and `membership.Etcd.AChangeThatIsSentAgainIsNotTakenForALostRace`.

**Cost.** A lost race costs a read for each write since.
