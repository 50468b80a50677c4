# H202: an idle site's credit stayed short, so a forgotten block held its user for ever

**Status:** mended, and never released

**Found by** a model that read what the manual says of credits, and then the code.

**How it showed.** After refusals, a site that planned nothing kept its short credit. No block is given up for going unscheduled while the credit is short.
On real processes, a MAC that drops refused blocks without saying so filled its users' windows while one of two servers was down. The site sent nothing in the 2 s of air time after the server's return. With the fix it was served again.

**Cause.** Only an answer raised the credit, and an empty plan has none.

**Fix.** After 80 empty plans in a row, each further one counts as granted in full.

**Test.** `ru.PlanLimit.TheCreditComesBackToAnIdleSiteButNotBetweenUplinkSlots`.
