# T1651: after a short outage of shared storage, a drain or a move is stuck for minutes

**Status:** mended

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** One site's storage failed for all upper nodes for 3 s. Once one node served it again, the others waited 64 s and not 4 s before they tried. A drain stayed stuck on healthy storage, and `RanpoolSitesCannotMove` paged.

**Cause.** `Refusal` had one count for both of its pauses. So each quick try while nobody served the site also doubled the truce, which protects a node that does.

**Fix.** The truce doubles only after a try that has fenced a serving node. A draining holder still counts as serving, since it does serve.

**Test.** `upper.Heirs.TriesWhileNobodyServedASiteDoNotHoldUpItsReturn` failed without the fix. `EachTryThatFencesAServingNodeDoublesThePause` holds the other half.

**Cost.** None.
