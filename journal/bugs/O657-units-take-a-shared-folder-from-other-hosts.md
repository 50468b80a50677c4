# O657: each start of a unit gave the whole shared folder to its host's uid

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** Running servers on hosts with another uid could neither spool nor drain.

**Cause.** The package fixed no uid, and `StateDirectory=` changes the owner of all that is below a folder of another user.

**Fix.** The package asks for uid 739. A unit takes the folder only from root. If it is another user's and cannot be written, the unit fails and says why. Removing the package also stops and disables the units, which ran on before.

**Test.** `faults.units_take_a_folder_from_root_and_from_nobody_else`.
