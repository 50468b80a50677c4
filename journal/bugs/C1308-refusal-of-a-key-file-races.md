# C1308: two threads use a key file's refusal with no lock

**Status:** mended

**Found by** ThreadSanitizer, in the live tests.

**How it showed.** Seven tests failed with one data race.

**Cause.** Since the fix of S850 the node's thread reads the keys' reports too, and the thread that reads the files wrote the refusal without the lock.

**Fix.** It takes the lock.

**Test.** `operate.OwnEnds.*` and others, under ThreadSanitizer.

**Cost.** None.
