# C10: `search --max-failures 1` can take minutes, by how its threads ran

**Status:** mended

**Found by** CI, in which `docs.simulator` timed out after 300 s.

**How it showed.** The page's search for a planted bug printed nothing for over four minutes.

**Cause.** The search started a thread for each CPU of the host, 32, though it could use 4. So threads ran far ahead of the first failure, and it then cut down the first four failures of each symptom, not only the one that was asked for.
CI's output does not say which it had reached. Of the first 200 seeds, 76 and 131 each take over 150 s to cut down, and a play here reached seed 48.

**Fix.** It starts a thread for each CPU that it may use, and cuts down only the first `--max-failures`, which the seed decides. Any others are still reported, and saved whole.

**Test.** `faults.search_cuts_down_no_more_failures_than_were_asked_for`.

**Cost.** None.
