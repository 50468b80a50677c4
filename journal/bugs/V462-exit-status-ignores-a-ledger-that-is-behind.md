# V462: `ranpool upper` exited with 0 though its ledger had gone back

**Status:** mended

**Found by** a model that read the code while it mended `accept`.

**How it showed.** It was stopped while `RanpoolLedgerBehind` stood. The manual says that the status is 1 if blocks may be lost.

**Cause.** The status looked at the other two pages only.

**Fix.** It looks at all three.

**Test.** `faults.upper_node_whose_ledger_is_behind_exits_with_1`.
