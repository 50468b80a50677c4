# L19: a site that stops leaves PDUs with no indication, and says nothing of blocks that still need it

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`stop_leaves_pdus_unanswered`, `stop_leaves_pdus_open`, `example_ends_early`).

**How it showed.** 7 to 28 PDUs had no indication. `play_iq` exited with 0 with two thirds of its file undelivered. All three scripts now hold.

**Cause.** The node was destroyed with its open slots, and a MAC could not ask whether its blocks were safe.

**Fix.** Open PDUs get `kMissed` at a stop. `Ues::is_safe` tells a MAC when it may stop, and `play_iq` waits for it. A site that stops earlier logs that, and `run_site` returns how many UEs are not safe. Their blocks are delivered when it runs again.

**Test.** `faults.site_stops_while_a_ue_is_faded`, `faults.receiver_is_away_for_longer_than_the_recording_lasts`, `fapi.OwnMac.ALifeLeavesItsOpenPdusAndItsUnsafeUesToBeTold`.

**Cost.** None.

**Tried.** The first fix caused [H29](H29-ues-dangle-at-stop.md) and [W15](W15-is-safe-guesses.md).
