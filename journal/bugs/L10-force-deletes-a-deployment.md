# L10: `--force` deletes a deployment, and `run` a spool

**Status:** mended

**Found by** a model that played an operator's slips on 0.3.0.

**How it showed.** `configure --force` on a stopped pool's folder lost 533 to 819 acknowledged blocks in silence. `run --out DATA` deleted a running pool's spools without `--force`. A replay in place deleted its own scenario and upload.

**Cause.** `--force` removed a list of names, which had the state, keys and map in it, without asking whose they were. `run` removed `spool/server-N` whole.

**Fix.** No command writes to a folder with a `node-state`, a `NODE.spools`, a spool that is in use or of a pool, or a `network.yaml` with an epoch. Only `configure --force` replaces one that it wrote, if no node has run there. A run's inputs are never removed, a user's own `scenario.yaml` is not written over, and of the folders only nodes' files go.

**Test.** `tests/faults/test_output_folders.py`, and `operate.Guards.ForceRemovesOnlyWhatARunWrote`.

**Cost.** To use such a folder again, the operator removes it.
