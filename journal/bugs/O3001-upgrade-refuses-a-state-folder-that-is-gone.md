# O3001: `ranpool upgrade` refuses a state folder that a reboot has taken

**Status:** mended

**Found by** a model that upgraded a pool from the manual.

**How it showed.** `ranpool upgrade DIR --state FOLDER` exited with 2, and left `pool.yaml` as it was.

**Cause.** The option demanded a folder that exists, though the state is kept in memory.

**Fix.** The command says that the folder is gone, and goes on. It does not make the folder, which would then belong to whoever gave the command. A file in its place is still refused.

**Test.** `faults.upgrade_after_a_reboot_has_taken_the_state`.
