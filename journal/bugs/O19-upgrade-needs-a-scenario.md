# O19: `ranpool upgrade` refuses a folder that has no scenario

**Status:** mended

**Found by** a model that tested the operator's tools.

**How it showed.** The manual asks for `upgrade` before a program on the library starts. In a folder with only `pool.yaml` and `network.yaml` it exited with 2.

**Cause.** It always read `scenario.yaml`, which only the state of 0.1.0 and 0.2.0 needs.

**Fix.** With no scenario and no such state, it checks `pool.yaml` and says that there is nothing to do.

**Test.** `faults.upgrade_of_a_folder_with_no_scenario`.

**Cost.** None.
