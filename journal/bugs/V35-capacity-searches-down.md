# V35: `capacity` says that not one site held, if its file starts with few sites

**Status:** mended

**Found by** a model that tested the operator's tools, on simulated runs.

**How it showed.** A pool that holds 115 sites got no answer from `sites: 10`, and 20 from `sites: 20`.

**Cause.** The search took a failure to mean too many sites. But the shared link shrinks with them, and a thin one refuses a single site's bursts. Sizes that held in the search for `carried` were not used either.

**Fix.** It goes on upwards past a size that lacked only the link: nearly all refusals were for the link, or downlink was shed by a pool that was half idle. If the link is still short where the pool is full, it comes down from there. `carried` is sought first, and `held` from the largest size that has held.

**Test.** `faults.capacity_from_too_few_sites_for_their_link` and `MostSites.GoesOnPastSizesThatAreTooFewForTheirLink`.

**Cost.** More and larger trials where the link is the limit. Sizes do not fail in order, so the answer is the largest that was tried and held, and an untried one may hold too.
