# H15: `decoder.us_per_block: 0` kills a server

**Status:** open

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** A one-core server at MTU 1500 with a short deadline died of SIGFPE, and so did `simulate`.

**Cause.** `server/admission/uplink_admission.cpp` divides by a job's cost when it cuts a wide block.

**Fix.** None yet. Suggested: never cut a block whose jobs cost nothing.

**Test.** `cases.sim-admit-free-decoder`.
