# W900: changes of the map are lost in a folder that hosts share

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** With a mount for each host, two `drain --if-version` commands both succeeded at one version, and one drain was lost. In 3 of 13 new pools the first start left `pool-turns.json` empty, and no upper node could start again.

**Cause.** The store locked the folder, and Linux passes no folder's lock on to a file server. All writers also had one draft's name, so one renamed another's unfinished draft into place.

**Fix.** There is no lock now. [Changing a file that hosts share](../shared-folder.md) has the rule and the options. A read that finds its file replaced, as NFS reports with ESTALE, is made again. The write on a full disk falls back to a plain rename where two names cannot be traded.

**Test.** `faults.of_two_hosts_commands_at_one_version_exactly_one_is_made`, on bindfs mounts that pass on no lock, and `membership.FileStore.AWriterThatWasPausedBeforeItsRenameUndoesNothing`. NFS itself was not run.

**Cost.** A write lists the folder and reads the file once more.
