# L12: a restart of a site's program throws away the third copy of all its UEs

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`restart_wipes_third_copy`, `site_crash_drops_third_copy`, `crash_drops_third_copy`).

**How it showed.** With the office lost, about four in five acknowledged blocks were lost. All three scripts now lose none.

**Cause.** If the MAC had forgotten its UEs and any UE had an ACK above a hole, the site zeroed all marks and samples.

**Fix.** Nothing is zeroed. Each UE gives its holes up and leaves, after its acknowledged blocks.

**Test.** `faults.site_program_restarts_with_the_last_copies`, `fapi.OwnMac.AUeThatIsReleasedOrForgottenWithAFullWindowDepartsAfterItsLastAck`.

**Cost.** A round trip and a sync for each run of holes, before the place is vacant.
