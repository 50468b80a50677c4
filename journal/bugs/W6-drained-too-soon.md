# W6: a site says `drained` while the application lacks its blocks

**Status:** mended

**Found by** models, on real processes (`drained_too_soon`, twice).

**How it showed.** `pool drain --wait` exited with 0, with 400 to 1,000 blocks undelivered.

**Cause.** A site with empty memory has nothing open and nothing unsafe.

**Fix.** It has not left until it is welcomed, and until any orphans that its Welcome told of have ended.

**Test.** `faults.rebooted_site_is_drained_while_the_application_is_away`, and `custody.Views.ASiteThatIsAddedAgainIsWelcomedWhileItsOrphansWait`.

**Cost.** A site that stops while orphans wait takes its whole 0.25 s.
