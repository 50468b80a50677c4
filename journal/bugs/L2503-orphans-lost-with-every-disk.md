# L2503: a rebooted site's last blocks were lost with every disk, over a second later

**Status:** no bug

**Found by** a model that recorded real processes for 0.7.1, in one random run. That run was not repeated.

**How it showed.** 20 blocks were acknowledged in the 40 ms before their site rebooted, and were never delivered. All four servers lost their disks 1.1 to 1.3 s after the reboot. The upper node paged. The checker allows such a loss only within a second, so it reported these.

**Cause.** The upper node never had a chance to deliver them. These times are air seconds, and come from the logs and from one of the users' records.

| Time | What happened |
| --- | --- |
| 0.99 to 1.39 | The application's syncs hung, and its node rebooted. |
| 1.05 | The site rebooted, which destroyed the third copies. |
| 1.41 | The upper node delivered the user's blocks up to number 133. The MAC had given up 134, and only the site had known that. |
| 1.39 to 2.07 | Two or three servers were off or without their disks. Any two may have held 134, so the later blocks waited, and the log said so. |
| 2.07 to 2.38 | No upper node served the site. |
| 2.12 | Two servers lost their disks, and were off until 2.39 and 2.46. |
| 2.39 | The other two lost theirs. |

The site's memory was gone, and the last two servers were destroyed together, with no third to copy to. The [guarantees](../../docs/guarantees.md) allow that loss, with a page. The records do not show whether those two each had a copy by then, but that could not have saved a block.
