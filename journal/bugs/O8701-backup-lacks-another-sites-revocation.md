# O8701: `keys status` never passes after a `revoke` from a backup

**Status:** mended

**Found by** a model that tested the fixes of keys on real processes.

**How it showed.** The backup of the keys lacked site-1's revocation, and site-0 was revoked from it. `keys status` named every node with `master`, however often the operator repeated the steps.

**Cause.** The command took only the named site's count from the record. Nodes say that they refuse a file that lacks a revocation. The backup's version may also be lower than the one that a node has, and that is refused too.

**Fix.** `revoke` and each step of a rotation take over all of the record's revocations. A file that lacked one also gets its version from the clock, as a count does, since nothing records the lost file's version. The record skips a count that no file could hold.

**Test.** `faults.command_from_a_backup_takes_over_the_revocations_that_it_lacks` fails without the fix. `faults.revocation_from_an_older_copy_of_the_keys_undoes_none` needs a file that lacks a revocation, so its command now runs with no record to read. Its demands are the same.

**Cost.** The version then jumps to the seconds since 2026.

**Options.** Asking the nodes for their versions would miss those that are off, and would trust a stolen site. That was not built.
