# H904: after a restore of the store, a replaced host retires its replacement

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** In three ways, the live node exited with 4. A server that had joined after the snapshot was replaced, and its old host booted. A site's old host booted after etcd came back empty. An upper node that once had a site entered that site's destroyed folder into the empty store.

**Cause.** Folder ids are random, so whichever reaches the store last passes for the newer. Nothing told a restored store what it had forgotten. An upper node also kept its wish to enter a folder for ever.

**Fix.** Servers and upper nodes keep what they have read of present and retired folders, also in `DIR/NODE.folders`, and write back what the store lacks. A folder is entered once. The map lists the last 16 retired folders of each node, so that no site can make it grow without end.

**Test.** `TurnsTest.ARestoredStoreIsToldAgain*`, `AServerTellsARestoredStoreWhomItReplaced`, `AnUpperNodeThatOnceHadASiteDoesNotEnterItsOldFolderAgain` and `OneSiteCannotMakeTheMapGrowWithoutEnd`.

**Cost.** One more file for each server and upper node, written when a folder changes. A folder that was replaced more than 16 replacements ago passes for a new one. So does any, if the store is lost together with the folders of all nodes that knew.

**A wrong first version.** A node could learn a new folder from the turns together with a map from before that replacement. After a restore it would then retire the live one. A model that tested the fix saw this by reading. The map is now read again whenever the folders have changed (`AReplacementBetweenTwoReadsIsNotTakenBackAfterARestore`).

**Rejected on paper.** A time of creation in the id would order any two folders with no store. But clocks may be wrong, and a host with a flat battery could then never replace another.
