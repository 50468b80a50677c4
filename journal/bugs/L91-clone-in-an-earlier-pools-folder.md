# L91: in a folder that an earlier pool has used, a replaced clone takes the place back

**Status:** mended

**Found by** a model that retested the fix of [L68](L68-hosts-share-a-machine-id.md) on real processes, with time stretched 10 times.

**How it showed.** The hosts "left" and "right" shared a machine id and a folder, and an earlier pool's upper node had run on "left". The new pool's ran on "right", and "left" replaced it and went down. When "right" booted, its old application got 993 to 1,023 calls, in 3 plays of 3.

**Cause.** "right" took the file of the old epoch for its own, and saved its lineage under the name of "left". So the replacement saw no change of name, and noted none.

**Fix.** Only files with a lineage of this epoch count when a node looks for its own. That also leaves out a damaged one.

**Test.** `faults.replaced_clone_boots_on_a_folder_that_an_earlier_pool_has_used`.

**Cost.** A start reads each lineage file of its machine id. An earlier pool's file under another name stays in the folder.

**Tried,** on paper. Noting a turn whenever the file has another name would refuse the replacement on "left". Counting the old file's name, and only not using the file, would make each new container a replacement.
