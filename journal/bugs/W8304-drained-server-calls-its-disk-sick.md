# W8304: a drained server pages for a sound disk

**Status:** mended

**Found by** a model that followed the manual's procedures on 0.8.0.

**How it showed.** With `ack_after: disk`, `disk_sick` was 1 in 20 of 20 scrapes after a drain, with no error of the disk.

**Cause.** Nothing wakes a shard when its disk is done, so it polls. One that had left did not, and so each probe seemed to take a slot.

**Fix.** `Store::write_spool` returns the time of the next poll, for a server in service and out of it.

**Test.** `faults.drained_server_calls_no_sound_disk_sick`.

**Cost.** A drained server polls during four probes a second.

**What lost.** Not judging the disk out of service would hide a real fault until the server is added again.
