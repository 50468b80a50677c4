# H1410: one late round of pings sends a site back to a host that is 20 ms out

**Status:** mended

**Found by** a model that ran the fault tests at a load of 150. `faults.site_slews_away_from_the_true_time` failed once in 13 plays.

**How it showed.** The slewing site took its peers' time when its host was 20.344 ms out, as it should. Later it moved by over 20 ms twice more, logged a step of its host by 24 ms, and had little service for the rest of the slew: 346 blocks passed, where another site had 1,389 (time stretched).

**Cause.** `SlewWatch` hides the rest of a slew (H40), so the site sees its host rest just beyond the 20 ms that count as near. `return_to_host` judged that by the middle of one round's bounds, however far apart they were. Pings that were 0.7 ms late made the host seem near, and the site jumped 20 ms to it. `SlewWatch` took that jump for its peers putting the slew back, and went with the host from then on. A host that rests just over 20 ms out without a slew caused the same jump.

**Fix.** A site that is closer to its servers' time than its host is returns to the host only if both bounds are near it. A site whose own clock is the worse of the two, as after a pause, returns as before.

**Test.** `Clocks/HostJustTooFar.IsNotTakenForNearBecauseOfADelay` fails without the fix, with the host ahead and behind. `IsFollowedOnceTheServersAreNearIt` is its control.
On real processes, with time stretched, a queue of about 1.2 ms on the site's way out, for 50 ms of the slew, gave the same lines in the log. Each row is one play.

| build | blocks that passed at the slewing site | at another |
| --- | --- | --- |
| 68cbbff3 | 381 | 1,274 |
| 66b92223 | 321 | 1,288 |
| 66b92223, without the queue | 1,182 | 1,252 |
| with the fix | 1,183 | 1,187 |

**Cost.** A site that has left its host returns once that is within 20 ms less the path's delay, rather than 20 ms. Within that margin it follows neither its host nor its servers, until its own clock is the worse.

**Rejected, and not tried.** Asking for both bounds always could keep a paused site on a slow path from returning to a host that is a little out.
