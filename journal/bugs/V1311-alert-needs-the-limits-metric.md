# V1311: `RanpoolUpperLayersBehind` is silent without the limit's metric

**Status:** mended

**Found by** a replay of an earlier tester's script.

**How it showed.** Its made-up series have no `held_limit_bytes`, and the alert did not fire.

**Cause.** Since 0.7.0 the rule has come to compare with that metric.

**Fix.** The rule fires unless the metric shows that little is held.

**Test.** That script. The project's own tests of the rule have the metric.
