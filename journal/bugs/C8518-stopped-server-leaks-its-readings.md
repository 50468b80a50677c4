# C8518: a server that stops while it decodes a third copy leaks memory

**Status:** mended

**Found by** CI, where `search.Search.OldFailuresStayFixed` passed and LeakSanitizer then failed it. By reading, 0.8.0 has the leak too, and no schedule then ended a server at such a moment.

**Cause.** A job that is under way when its server ends goes with the arena, without its destructor. A `RedecodeJob` keeps its readings on the heap.

**Fix.** `Recovery` frees the readings of its running jobs when it ends.

**Test.** That test, under AddressSanitizer.

**Cost.** None. Only the simulator, or a program that runs one server after another, outlives a server.
