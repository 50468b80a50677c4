# O855: `carrier.users` can never change

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/limits.md`, which in 0.7.0 offered that change with a stop.

**Cause.** It made sites and upper nodes exit for good, and the fix of [W503](W503-stopped-apply-renumbers.md) only refuses it.

**Fix.** None was tried, for lack of time.

**Test.** `faults.stopped_apply_gives_carriers_more_users` is marked.
