# W47: a replaced `ranpool upper` that runs on overwrites its replacement's cursors

**Status:** mended in 0.7.0

**Found by** a model that tried the fixes of L79 and W41, on real processes. They caused it.

**How it showed.** Two hosts shared a folder. The old upper node was unplugged and ran on. Once traffic stopped, the cursor file went back within 1.3 air seconds. After a reboot the replacement named 308 to 325 delivered blocks as lost, in 6 plays of 6. 0.5.0 did so in none of 4.

**Cause.** `ranpool upper` writes its whole cursor file each second, from its own memory.

**Fix.** Each start claims the ledgers with files of its own, under a higher number. An earlier process can only write its own files, finds the later claim after its next write, and exits with 4. See [the durable application](../durable-application.md).

**Test.** `faults.replaced_upper_node_runs_on_beside_the_ledger_files_of_its_replacement`.

**Cost.** One listing of the folder for each sync.

**Tried.** On paper: to read the file first, and write it only where it is behind.
