# L85: a backup from an earlier drain of its site hides a loss

**Status:** mended

**Found by** a model, on real processes. The fix of [W21](W21-drained-shutdown.md) caused it.

**How it showed.** The application was backed up while its site was drained. The site served again and was drained again. Then all servers lost their disks, the other hosts rebooted, and the backup was restored. About 230 blocks were lost with no gap, in 3 plays of 3.

**Cause.** The record's note that the site is empty counted as long as the store had the site drained. The store does not date drains.

**Fix.** A second drain takes three versions. The note of an earlier life no longer counts if the store is that far ahead of it.

**Test.** `faults.application_is_restored_from_an_earlier_drain_of_its_site`.

**Cost.** A false alarm if the map changes three times while the upper node is down ([W44](W44-staged-shutdown-alarms.md)).
