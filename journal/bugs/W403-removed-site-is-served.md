# W403: a removed or drained site that cannot read the map is served

**Status:** mended

**Found by** models that tested 0.7.0 on the real programs.

**How it showed.** A site that was removed with `--force` got ACKs after its users' settled ends, and for good after a restart. A drained one served after a reboot, while `drain --wait` said that it could be stopped.

**Cause.** Only the site itself obeyed the map.

**Fix.** Servers refuse a site that their map has removed, or whose [warrant](../warrants.md) is withdrawn. One that knows of its removal may finish its open blocks for 100 ms, and its users end only after that. The upper node takes its last third copies, and then has it wait. It takes no new run of a drained site that does not know.

**Test.** `custody.Warrants.*`, and `upper.Alarm.ADrainedSiteGetsNoNewRunUnlessItKnowsThatItIsDrained`.

**Tried.** Refusing a site that knows, too. It could not seal, so each place had a second user that was ended at once.
