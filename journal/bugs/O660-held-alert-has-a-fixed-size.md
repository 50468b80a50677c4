# O660: `RanpoolUpperLayersBehind` could not fire with a small `pool.held_mb`

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** Servers refused for held memory at 1 MB, with no alert.

**Cause.** The rule had 16 MB written in.

**Fix.** Servers show `held_limit_bytes`, and the rule takes a sixteenth of it.

**Test.** A fault in `tests/alerts/test_alerts.py`, and `faults.server_shows_the_limit_that_its_alert_goes_by`.
