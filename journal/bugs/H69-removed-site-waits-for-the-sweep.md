# H69: a site that is removed while many users leave stays in service for 2 s

**Status:** mended

**Found by** a model that retested the fix of [T17](T17-leaves-repeat-while-a-sync-stalls.md) on real processes. That fix brought it in, and no release had it.

**How it showed.** About 4,000 users left while the application did not sync, and the site was removed by force. It was out of service 2 s after the sync, against 12 ms in 0.5.0. Nothing was lost.

**Cause.** A removed site gets no `Vacancy`, and hears that a user's last blocks are safe only in answer to its `Leave`. The sweep spent its turns on users that only lacked a `Vacancy`, and so never grew.

**Fix.** Unsafe users have turns of their own (`MarkReporter::sweep`). In one play of that case, the site was out after 32 ms.

**Test.** `ru.RepeatsWhileNothingIsSynced.DoNotKeepUnsafeUsersBehindThoseThatOnlyLackAVacancy`.

**Cost.** While a sync is stalled, a sweep asks about 64 users, where it was 32.
