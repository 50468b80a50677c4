# O663: a `configure` that was cut off could not be repeated, even with `--force`

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** After a kill or a full disk, it spoke of a pool that may still be needed.

**Cause.** It wrote the keys and `network.yaml` first, and last `run.json`, which shows that they are its own.

**Fix.** It writes `run.json` first and `network.yaml` last. `--force` then replaces a folder that no node has used, and keeps any keys that it finds without a `network.yaml`.

**Test.** `faults.configure_that_was_cut_off_is_repeated`.

**What failed.** The first try also noted the number of upper nodes before `network.yaml` was there. That note needs its epoch, as `operate.Guards.AnUpperNodeThatHasNoCursorsYetIsNotAddedToAPool` showed, so it comes after.
