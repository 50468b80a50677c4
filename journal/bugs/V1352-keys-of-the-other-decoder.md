# V1352: each decoder takes the other's keys without a word

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0.

**How it showed.** Under the tunable decoder, `radio.samples: time` and `decoder.max_iterations` changed nothing. Nor did `decoder.us_per_block` and `decoder.spread` under `ldpc`.

**Cause.** Only `simulation.phy: modelled` was checked against what the tables lack.

**Fix.** A scenario that a user gives is refused. One that a run or a pool stored is read as before, and so is `pool.yaml`. A file that names `decoder.kind` may keep the tunable decoder's two keys, and the command says that they are left out. Refusing those too would have refused schedules that `search` has saved.

**Test.** `tests/faults/test_scenario_keys.py` changes each key of the manual under each PHY.

**Cost.** Such a scenario must drop the key.
