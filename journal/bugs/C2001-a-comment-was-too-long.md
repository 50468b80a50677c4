# C2001: a comment was too long for the formatter

**Status:** mended

**Found by** CI, which refused a submission for it.

**How it showed.** The lint stage failed.

**Cause.** A comment in `tests/live/runtime_test.cpp` was wider than 110 columns. Its author had relied on `scripts/lint --changed`, which checks nothing after a commit on a branch that has no upstream, and the full CI was not run.

**Fix.** The comment is wrapped.

**Test.** `scripts/lint`.

**Cost.** None.
