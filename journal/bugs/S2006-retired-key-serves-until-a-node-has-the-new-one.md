# S2006: a key that was retired in a stopped pool serves until some node has had the new one

**Status:** open

**Found by** a model that tested S2800's fix on the real programs.

**How it showed.** All three steps of a rotation ran in a stopped pool, and no file was copied. The nodes started with their old files, and the site got 488 ACKs in 8 s. No node called its file old.

**Cause.** `keys retire` records only that one key follows another. The first node that holds the final file records the old key as retired. By reading, `keys revoke` in a stopped pool records nothing either.

**Fix.** None was built. To record the key as retired at once would also cut off running nodes that have yet to get their files.

**Test.** `faults.key_that_was_retired_in_a_stopped_pool_is_refused_before_any_node_has_the_new_one` is marked.
