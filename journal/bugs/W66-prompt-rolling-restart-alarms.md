# W66: a prompt rolling restart beside a site that is off raises the loss alarm

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** One site had no power, and one server had been retired. The others were drained, restarted and added in turn. At the site's return its users got gaps of unknown length, with nothing lost.

**Cause.** Each restart had to be forgiven by a survey and a sync before the next began.

**Fix.** A server that drains in the boot of the site's roll has handed on all that it held, so it is no harm, and its next boot takes its place in the roll. [L119](L119-drained-server-called-back-unseen.md) was a flaw in that rule.

**Test.** `faults.servers_are_restarted_promptly_in_turn_beside_a_retired_one_while_a_site_is_off`.
