# O38: one changed width is logged as 33 settings

**Status:** mended in 0.7.0

**Found by** a model that changed one row of a sheet on one host.

**How it showed.** The log said "it differs in several of", and listed every setting.

**Cause.** A fingerprint of 32 bits can be read back for one value only. A width also changes the sites' weights, and may change the widest carrier. So do `sites`, `pool.servers`, `carrier.tdd` and a fibre change several values.

**Fix.** A path probe carries all 33 values, so each difference is named, except those that follow from another. Trying every carrier and width against the fingerprint was not built: at 960 carriers and 15 widths, about one in five other differences would match by chance.

**Test.** `operate.Fingerprint.OneChangeIsNamedWithoutWhatFollowsFromIt` and `ops.Watching.EverySettingInWhichAPeerDiffersIsNamedOnce`.

**Cost.** 132 bytes in a probe, and nodes that are started by hand now probe on loopback too. The odd node names the setting within seconds, and another only once that node's probes come round to it. The carrier itself is not named.
