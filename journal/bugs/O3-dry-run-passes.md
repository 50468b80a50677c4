# O3: `--dry-run` passes a state that cannot be opened, and a multicast port that is taken

**Status:** mended

**Found by** models that set 0.3.0 up by its manual.

**How it showed.** It called such a state new, and the start then failed. A multicast port that an upper node had on a server's host was accepted.

**Cause.** A failed `open` or read counted as no file. Only servers' ports were compared.

**Fix.** Only ENOENT means that there is no state. The ports of all nodes on servers' hosts are compared; `configure` resolves no names, so it compares all.

**Test.** `operate.Guards.AStateThatCannotBeOpenedIsNotTakenForNone` and `MulticastMayNotTakeThePortOfAnyNodeOnAServersHost`.

**Cost.** None.
