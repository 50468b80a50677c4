# H36: a spool behind a link whose disk is mounted late stops the server, and then its proofs

**Status:** mended

**Found by** a model that retested the fixes of spools, state files and growth on the real programs.

**How it showed.** The first start exited 2. After the mount every start set `spool_unread`, and orphans did not end.

**Cause.** A dangling link was not followed, so the link's own path was noted as a second place, with no mount.

**Fix.** A link is followed whether or not its target is there, so the server sees its noted disk as not mounted, and serves. A new place is not noted while its link dangles.

**Test.** `tests/faults/test_linked_spool.py`.

**Cost.** A server that has noted no place yet still exits with 2 while the link dangles.
