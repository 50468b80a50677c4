# H10: a site that is added again serves nobody while two servers are away

**Status:** mended

**Found by** models, on real processes (`readd_waits`, `readded_site_waits`).

**How it showed.** No ACK until the servers returned.

**Cause.** Only a fresh Join let orphans be set aside.

**Fix.** Any Join does. The application must now say how much room it has (L9).

**Test.** `custody.Views.ASiteThatIsAddedAgainIsWelcomedWhileItsOrphansWait`.

**Cost.** None.
