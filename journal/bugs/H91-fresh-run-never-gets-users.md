# H91: a site that was removed before it had served never served

**Status:** mended

**Found by** the search (`--kinds ledger`), before any release had the ledger, in 2 of about 8,000 schedules.

**How it showed.** A site was removed within milliseconds of its start, and added again. It waited for its users for ever (simulated).

**Cause.** In one case its MAC had released users meanwhile, so the generation that the ledger had given it was too low, and it refused each repeat. In the other the upper node had closed the run, and recorded only serving runs again.

**Fix.** A fresh run that is given too low a generation is renewed, and the upper node forgets a closed run that has not served, so that it asks again.

**Test.** `tests/search/fixed/site-removed-before-it-is-recorded.yaml` and `fresh-run-is-removed-and-added.yaml`.
