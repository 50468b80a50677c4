# L11: a removed server serves again when it restarts

**Status:** mended

**Found by** a model, on real processes (`removed_server_serves`).

**How it showed.** About 1,800 acknowledged blocks were lost in silence.

**Cause.** It served as a site's last resort, and the proof left it out.

**Fix.** The [proof by views](../views.md): a server that is out serves nobody, and a site takes no ACK that names it.

**Test.** `faults.removed_server_restarts_behind_a_split`, and `custody.Rolls.ASiteTakesNoAckThatNamesARemovedHolder`.

**Cost.** None.
