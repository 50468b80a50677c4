# V6: `check` judges a folder with a missing or foreign file

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** Without `run.json`, or with another run's history, a clean run read as broken or as "DATA LOST". A late run passed with another's `run.json`. After Ctrl-C it said "DATA LOST". Each time it overwrote the true report.

**Cause.** `rig/check/run_facts.cpp` invents missing facts, no file names its run, and `rig/launch/launcher.cpp` writes an ordinary `run.json` for an interrupted run.

**Fix.** A missing `run.json` is exit 2. That file has a digest of `scenario.yaml`, and a mark from each history's length and last moment, and says whether the run was cut short. Either is exit 2 before any report is written. Folders of earlier releases have no marks, so they are judged as they are.

**Test.** The five tests of `tests/faults/test_check_folder.py`.

**Cost.** A finished run's `scenario.yaml` can no longer be edited and checked again.
