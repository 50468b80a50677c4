# S653: a revocation from an older copy of the keys let an earlier revoked key back in

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** Both files were of version 1. Running nodes took the second, served the first site again, and `keys status` exited with 0.

**Cause.** A node's revocations were those of its newest file alone.

**Fix.** The record of withdrawn keys, which only grows, keeps that key out. A node whose `master` lacks a part of that record also sets `key_file_refused`, so `keys status` names it and the alert fires. Repeating the first `revoke` mends the file.

**Test.** `faults.revocation_from_an_older_copy_of_the_keys_undoes_none`.
