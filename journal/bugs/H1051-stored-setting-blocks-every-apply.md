# H1051: a setting that 0.7.0 allowed blocked every `apply`

**Status:** mended

**Found by** a model that tested the upgrade on the real programs.

**How it showed.** A pool with a short `downlink.lead_slots` started with neither the old file nor the new one, and `apply --stopped` exited with 2.

**Cause.** `apply` read the stored `pool.yaml`, which it was to replace, by the rules for one that is to run.

**Fix.** A stored file is only read, and not judged. The error for a pool that has stored none now names `--renumber`, since its other advice needs the old file to start.

**Test.** `faults.stopped_apply_replaces_a_setting_that_an_earlier_release_allowed`.
