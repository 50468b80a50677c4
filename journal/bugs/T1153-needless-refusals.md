# T1153: the bounds on load refuse some that would have been on time

**Status:** mended

**Found by** a model that judged the tests which [those bounds](../bounds-at-the-sender.md) had changed.

**How it showed.** Five tests no longer kept their limits on refusals (simulated).

| test | limit | with the bug |
| --- | --- | --- |
| `sim-admit-link-dips` | 8% of PRBs | 8.6% |
| `sim-admit-switch-stutters-on-any-seed` | 7% | up to 8.7% |
| `sim-admit-tdd-cores` | 1% | 2.2% |
| `sim-admit-overload-both-ways` | 3,800 Mbit/s | 3,696 |
| One site's surge on an idle host | 17 blocks | 15 or more |

**Cause and fix.** Each was traced slot by slot. [The design](../refusing-less.md) has the trials.

| cause | fix |
| --- | --- |
| Time was kept for a downlink in TDD slots that have none | Each slot of the pattern keeps what its own carriers could bring |
| It was kept beside the usual encoding, which a surge's packets would displace anyway | Only the larger of the two is kept, in slots whose downlink is not granted yet |
| The kept time counted as a queue, so a surge lost it in every slot | It counts only against deadlines |
| A switch that stuttered passed for a slow link | A link is slow only if it delivers in three slots in a row |
| A ceiling of a third above a slow link's rate took eight slots to show a recovery | One larger slot shows it in five |
| After an outage, a site's credit came back as slowly as after an overload | For 24 plans after an unanswered one, a plan that is all granted doubles it, and one that gets nothing halves it |

The dips now refuse 7.3%, the TDD case 0.3%, and the overload delivers 3,884 Mbit/s (simulated).

**Test.** The four cases and `server.OneHost.ABystandersBurstGoesBeforeASurge` have the limits of 0.7.0 again.

**Cost.** The overload has 2.8% of its downlink blank, against 2.5%. A dip still refuses more than in 0.7.0, which flooded a link that stayed slow. The needless time had also hidden an overdraft when a rack dies, which now has [its own bound](T2-late-in-surges.md).
