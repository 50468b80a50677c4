# W411: servers that restart beside a crashed site page for no loss

**Status:** mended

**Found by** the search, at seeds 26100146 and 42001372, and a model on the real programs. For restarts in turn it was a regression against 0.6.0.

**How it showed.** Every block came in order, and `RanpoolLossNotRuledOut` stood until it was accepted.

**Cause.** Only a site's echo or a drain moved the roll. And a successor's echo counted for nothing, since its state might be old.

**Fix.** After one domain's restart, a census asks whether every copy has a second holder again, and moves the roll if so. A successor that [knows its state to be the latest](L406-old-state-serves-at-once.md) settles the runs before it when it closes a roll.

**Test.** `custody.Silence.RestartsInTurnWhileACrashedSiteIsAwayRaiseNoPage`, the three `faults.servers_restart_in_turn_*`, and `faults.all_processes_crash_together_and_the_site_keeps_its_state`.

**Cost.** A census of each absent site after each restart of a server.
