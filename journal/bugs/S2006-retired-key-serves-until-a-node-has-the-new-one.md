# S2006: a key that was retired in a stopped pool serves until some node has had the new one

**Status:** mended

**Found by** a model that tested S2800's fix on the real programs.

**How it showed.** All three steps of a rotation ran in a stopped pool, and no file was copied. The nodes started with their old files, and the site got 488 ACKs in 8 s. No node called its file old.

**Cause.** `keys retire` recorded only that one key follows another. The first node that held the final file recorded the old key as retired. `keys revoke` recorded nothing.

**Fix.** Both commands [record at once](../the-store-names-the-key.md).

**Wrong guess.** That recording at once would cut off running nodes that have yet to get their files. `retire` has asked each of them, and all already send with the new key.

**Test.** `faults.key_that_was_retired_in_a_stopped_pool_is_refused_before_any_node_has_the_new_one` and `faults.key_that_was_revoked_in_a_stopped_pool_is_refused_before_any_node_has_the_new_file` fail with 0.7.1.

**Cost.** A site is cut off within a second of `keys revoke`, and no longer only once the files are copied. If the command cannot reach the store, it says so, and the old key serves until a node has the new file.
