# H851: a host from over 16 replacements ago passes for a new one

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/deployment.md`. Such a host would retire the present one.

**Cause.** The map keeps 16 retired folders for each node, where 0.7.0 kept all ([H904](H904-restored-store-lets-the-old-host-win.md)).

**Fix.** None was tried, for lack of time. A folder could record that it has been entered, and stop if the map no longer knows it.

**Test.** `membership.Stores/TurnsTest.AHostFromManyReplacementsAgoRetiresNobody` is marked.
