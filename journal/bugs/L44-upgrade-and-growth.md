# L44: upgrading and growing in one stop loses the blocks of users that are set aside

**Status:** mended

**Found by** a model that retested the fixes of spools, state files and growth on the real programs.

**How it showed.** 85 to 90 blocks that two spools held were never delivered, with no gap or alarm.

**Cause.** The cursor file of 0.3.0 does not say how many sites it is for, and was read at today's size. The cursors of users set aside then passed for those of the new site.

**Fix.** `ranpool upper` works out which sizes the file can have: by its length, by whether its words can be users set aside, and by the sites that its earlier lives' facts have heard. If one is left, it notes that in an empty file. If several are, it exits with 2 and names the empty file to make for each.

**Test.** `faults.pool_is_upgraded_and_grows_in_one_stop`. The original script, on files that 0.3.0 itself wrote, now meets the refusal, and gets every block once the file is made.

**Cost.** A small pool that grows in the same stop may need that one step by hand. So may one of several sites that has not grown, if it kept no history. A file in which a power cut tore the setting aside of a user is still read at today's size.
