# O757: a user's `charts.json` is overwritten

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** A run replaced that file in `--out` without `--force`.

**Cause.** It was missing from the list of a run's results.

**Fix.** It is on the list.

**Test.** `faults.simulate_keeps_the_users_own_charts`.
