# C9: the second checker takes a server for dead while it is still stopping

**Status:** mended

**Found by** a model that compared `ranpool check` with the second checker on 50 drills.

**How it showed.** In four drills the second checker found 93 to 237 ACKs that rested on a dead server's copy, and `check` found none. Each had sent SIGTERM to a server that came back without its state.

**Cause.** The drill dated the death by the signal. A server serves on for up to 0.25 s while there is traffic, and its history showed that it held those blocks. `check` was right.

**Fix.** The drill notes when that process exits.

**Test.** `test_a_server_that_is_asked_to_stop...` in `audit.drill`.

**Cost.** About 10 s of live tests.
