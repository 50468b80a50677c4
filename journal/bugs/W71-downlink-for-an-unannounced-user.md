# W71: a rebooted site airs downlink that was made before the application knew its new users

**Status:** mended before any release had it

**Found by** a model that [recorded real processes](../record-check.md), in two of 200 runs.

**How it showed.** A site rebooted, and the upper node was killed just after it had recorded the new run. Under its next life one slot aired after `ue_ended`, though it had been asked for before `attached`.

**Cause.** A fresh run takes `Recorded` as the word that the application knows its users. Only the life that recorded the run told the application. A later one did so at the first marks, a round trip after its `Recorded`.

**Fix.** A life that finds a fresh run in its ledger tells the application of the run's users at once.

**Test.** `upper.Runs.TheApplicationKnowsAFreshRunsUsersBeforeTheRunHearsOfThemFromALaterLife`.
