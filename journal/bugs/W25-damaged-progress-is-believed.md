# W25: a damaged `NODE.progress` gives false gaps and a false alarm

**Status:** mended

**Found by** a model that followed a lead, on real processes.

**How it showed.** One bit of one server's file was flipped while it was down. At the site's next reboot the upper node said that 4 users may have lost their last blocks. None had. Without the flip it said nothing.

**Cause.** The file had no checksum. A figure that is too high says that the application has gone back ([L53](L53-backup-reuses-numbers.md)), and is passed on to every server.

**Fix.** The file ends with a checksum. One that does not match counts as none, as after the loss of the disk.

**Test.** `faults.progress_file_has_a_flipped_bit`.

**Cost.** One line in a file that no release has written.
