# L1677: `--force` deletes the command's own scenario

**Status:** mended

**Found by** a model.

**How it showed.** `simulate DIR/pool.yaml --out DIR --force` deleted `pool.yaml`.

**Cause.** Only `scenario.yaml` was guarded, while `--force` removes every file that bears the name of a result.

**Fix.** `simulate`, `run` and `configure` refuse a scenario that is any of those files, before they remove anything.

**Test.** `faults.force_deletes_no_input`.

**Cost.** To configure a folder again from its own `pool.yaml`, copy that file elsewhere first.
