# T1153: the bounds on load refuse some that would have been on time

**Status:** open

**Found by** a model that judged the tests which [those bounds](../bounds-at-the-sender.md) had changed.

**How it showed.** Five tests no longer keep their limits on refusals (simulated).

| test | limit | now |
| --- | --- | --- |
| `sim-admit-link-dips` | 8% of PRBs | 8.6% |
| `sim-admit-switch-stutters-on-any-seed` | 7% | up to 8.7% |
| `sim-admit-tdd-cores` | 1% | 2.2% |
| `sim-admit-overload-both-ways` | 3,800 Mbit/s | 3,696 |
| One site's surge on an idle host | 17 blocks | 15 or more |

**Cause.** A host keeps time for a downlink that seldom comes. An unanswered block is planned again sooner, and a link that was slow is trusted later.

**Fix.** None was tried. Each of the three keeps slots on time, which ranks higher.

**Test.** `cases.sim-admit-*-refuses-little` and `server.OneHost.ASurgeHasTheTimeThatNoDownlinkUses` are marked, and have the old limits. The tests that they copy bound today's figures.
