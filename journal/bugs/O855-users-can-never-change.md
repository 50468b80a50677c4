# O855: `carrier.users` can never change

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/limits.md`, which in 0.7.0 offered that change with a stop.

**Cause.** It made sites and upper nodes exit for good, and the fix of [W503](W503-stopped-apply-renumbers.md) only refuses it.

**Fix.** None. 0.7.0 could not make this change either: it accepted the command, and the pool then never started.

**Test.** `faults.stopped_apply_gives_carriers_more_users` is marked.

**Tried.** On paper. A user's number is `carrier * carrier.users + index`, and is part of the library's interface. Ledgers, spools and the sites' states could be renumbered. But an application's own records could not, and a number would pass from one site to another. Every new user would then need a generation above those of all ledgers, which no node knows. Without that, two blocks would share a name.
