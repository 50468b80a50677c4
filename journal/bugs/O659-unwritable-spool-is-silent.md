# O659: a spool that could not be written raised nothing until it was needed

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** A server started on a read-only disk. Neither its log nor `RanpoolSpoolTrouble` told of it.

**Cause.** The error at the start was swallowed, and only writes were counted.

**Fix.** A server looks at the spool's folder once a second. While that is read-only or full, it counts a `spool_errors` each time, and logs the cause once.

**Test.** `faults.server_tells_of_a_read_only_spool_before_it_is_needed`.
