# V308: `check` passes over a life that only ended users

**Status:** mended

**Found by** `ranpool search`, on seeds 35002538 and 35006213.

**How it showed.** A site was drained and removed while its upper node restarted twice. The report called its users stuck: "its site forgot it, but it never ended". The application had ended them all.

**Cause.** The checker passes over a life that heard no site, if the next life found none of its ledgers, since that is how a start with mistyped settings looks. It gathered a life's ledgers from its notes alone. A life whose last call was an `end` therefore seemed to have been abandoned.

**Fix.** `rig/check/mistyped_lives.cpp` also counts the ledger after each `end`.

**Test.** `tests/search/fixed/short-life-only-ends-users.yaml`.
