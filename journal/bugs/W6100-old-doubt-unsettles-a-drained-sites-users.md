# W6100: an old doubt unsettles the users of a site that was drained and added

**Status:** mended

**Found by** `ranpool search`, on a schedule that was cut down from seed 92400016.

**How it showed.** The search said "gave up a site that had not gone". A user that had left in the usual way ended as an orphan, and its end was unsettled. All 25 of its blocks had been delivered, so nothing was lost. The schedule failed on 24 of 24 seeds.

**Cause.** The site rebooted while two failure domains restarted, so its first run stayed unsettled. The second run got new users, and was then drained and added. That sealed it, and gave the third run a new [warrant](../warrants.md). `SiteLink::has_last_word` took the first run for a rival of the third. But no host of the first run can have a user that attached in the second.

**Fix.** An unsettled run is no rival for a user if the ledger knew it before the run in which that user attached, and under an earlier warrant. A sealed run now keeps its warrant in the ledger for that. No stored format changes, and a run that an earlier release sealed is treated as before.

Both conditions are needed. A settled run that serves again loses its warrant's number, so the numbers alone could put a clone first. And a run that the ledger has forgotten comes last when it returns. Run 0, and a run that had no warrant, stay rivals.

**Test.** `custody.Warrants.ADoubtFromBeforeAUserCameDoesNotUnsettleItsEndAfterADrain`, and `tests/search/fixed/drained-beside-an-old-doubt-92400016.yaml`. `ARunFromAfterAUserCameStillUnsettlesItsEndAtACopy` holds the other side. The Promela model has no users that leave, so it is unchanged.

**Wrong guess.** That the checker had miscounted, as in [V307](V307-orphan-that-was-taken-back.md). Its rule was right, and is unchanged.
