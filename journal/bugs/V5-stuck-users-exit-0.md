# V5: a run whose users are stuck exits with 0

**Status:** mended

**Found by** a model that simulated admission in 0.3.0.

**How it showed.** A run that left users stuck after its drain exited with 0.

**Cause.** The exit status followed only the five promises (`rig/report/figures.cpp`).

**Fix.** A stuck user is exit 1.

**Test.** `faults.run_with_stuck_users_fails`, which fails on 0.3.0.

**Cost.** None.
