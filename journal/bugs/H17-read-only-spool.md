# H17: a server does not start once its spool's disk is read-only

**Status:** mended

**Found by** a model that gave 0.3.0 full, slow and failing disks.

**How it showed.** It exited with 2 at every start, and its spool was not read.

**Cause.** Only a full disk was forgiven.

**Fix.** Only a wrong path or missing rights stop a server. On any other error it reads what it can, and counts its failed writes.

**Test.** `faults.server_restarts_on_a_read_only_spool`.

**Cost.** None.
