# V853: the simulator charges eight iterations whatever the limit is

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/scenarios.md`. `simulate` reports times for another decoder than the scenario's, and `size` refuses the setting.

**Cause.** The table of costs was measured with 8. This is what is left of [V610](V610-max-iterations-is-ignored.md).

**Fix.** None was tried, for lack of time. The cost could follow the iterations that the real decoder took.

**Test.** None yet.
