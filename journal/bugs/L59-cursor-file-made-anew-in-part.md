# L59: a cursor file that is lost under `ranpool upper` is made again only in part

**Status:** mended

**Found by** a model that tested the operator's tools on real processes, with time stretched 10 times.

**How it showed.** The spool's disk was swapped, or the file deleted, while the node ran. The new file had 4,096 of 36,864 bytes: no users set aside, and no record of the map. After a reboot 54 to 64 acknowledged blocks of those users were dropped with no gap or alarm.

**Cause.** The application writes only the places' pages once the file is whole, and the disk made a missing file in silence.

**Fix.** The disk knows each file by its device and inode, and fails one order if that has changed. After any failure the application writes the whole file. A file that has been replaced is not removed either, since it may be another disk's last copy.

**Test.** `faults.ledger_files_are_lost_replaced_or_cut_under_a_busy_node`.

**Cost.** One `stat` for each write. Such a swap counts once in `spool_errors`.
