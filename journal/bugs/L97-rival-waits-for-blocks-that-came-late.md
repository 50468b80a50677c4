# L97: a user waited for ever for its own blocks, which had already come late

**Status:** mended

**Found by** the search (`--kinds ledger`), before any release had the ledger, in 1 of about 50,000 schedules.

**How it showed.** Two hosts of a site were given one generation while the servers could not reach the upper node, which then restarted. Twelve acknowledged blocks stayed with the site and the servers, and nothing paged (simulated).

**Cause.** The first host's mark took the generation, so the other's blocks were handed over late. Nothing had been delivered in order, so the ledger did not say whose the generation was. The next life gave it to the other host, and its cursor waited for blocks that the ledger already listed.

**Fix.** A user's origin is saved before any rival's block is handed over.

**Test.** `tests/search/fixed/rival-takes-a-generation-after-its-blocks-came-late.yaml`.
