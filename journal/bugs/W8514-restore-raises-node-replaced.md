# W8514: a restore says that the rightful node was replaced

**Status:** mended

**Found by** a model that watched 0.8.0 with a real Prometheus.

**How it showed.** The manual's restore with `adopt --empty` needs one refused start. `RanpoolNodeReplaced` then told the operator to keep the rightful node from starting.

**Cause.** The refusal counts in `replaced_total`, which the node's state keeps for its next life.

**Fix.** The alert does not fire for an upper node that serves a site.

**Test.** The case of a refused start in `tests/rig/operate/alerts_test.yml`.

**Cost.** Operators must load the new `alerts.yml`.

**What is left.** The ticket can still stand between the refused start and the one that serves, if Prometheus has scraped the former.
