# O17: one start of an upper node with too large a size makes its history unreadable

**Status:** open

**Found by** a model, with the test of H35.

**How it showed.** `ranpool history` said that an event "is impossible in this scenario", and printed nothing. The pool served on.

**Cause.** Each life records where every cursor starts, so the wrong one names users that the pool lacks.

**Fix.** None, for lack of time. A life could record its start only with its first delivery.

**Test.** `faults.history_is_read_after_a_mistyped_size`, which is marked.

**Cost.** None.
