# H15: `decoder.us_per_block: 0` kills a server

**Status:** mended

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** A one-core server at MTU 1500 with a short deadline died of SIGFPE, and so did `simulate`.

**Cause.** `server/admission/uplink_admission.cpp` divided by a code block's cost when it cut a wide block.

**Fix.** A block whose code blocks cost nothing is never cut.

**Test.** `cases.sim-admit-free-decoder`.

**Cost.** None.
