# L8302: the spool is never written on sectors over 4 kB

**Status:** mended

**Found by** a model that compared 0.8.0 with the manual pages of Linux.

**How it showed.** On XFS with sectors of 16 kB, 65 of 65 writes failed, and the log asked whether the disk was full. With `ack_after: disk` there was no ACK. With the default, a blackout lost 210 of 258 blocks.

**Cause.** Pages of 4 kB were written with `O_DIRECT`, which gave EINVAL. The disk's thread dropped every error.

**Fix.** A direct write that gets EINVAL is made again through the cache, and is synced as before. The node logs the error of a failed order, unless the last one failed in the same way. The format is unchanged.

**Tests.** `live.FileDisk.WritesWhatIsNotAlignedToItsDevicesSectors` and `faults.server_with_a_failing_disk_names_the_error_and_is_not_ready`.

**Cost.** Such a disk has one failed system call and a copy for each write. A write may then share a sector with synced bytes, which it writes again unchanged. So it relies on the device to write a sector whole or not at all.

**What lost.** Asking `statx` and padding to the sector needs Linux 6.1, and would have made each short write up to four times as long.
