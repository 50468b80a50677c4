# V6: `check` judges a folder with a missing or foreign file

**Status:** open

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** Without `run.json`, or with another run's history, a clean run read as broken or as "DATA LOST". A late run passed with another's `run.json`. After Ctrl-C it said "DATA LOST". Each time it overwrote the true report.

**Cause.** `rig/check/run_facts.cpp` invents missing facts, no file names its run, and `rig/launch/launcher.cpp` writes an ordinary `run.json` for an interrupted run.

**Fix.** None yet. Suggested: one identity in the histories' headers and `run.json`, and a mark on a run that was cut short.

**Test.** The five tests of `tests/faults/test_check_folder.py`.
