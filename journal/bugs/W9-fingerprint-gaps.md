# W9: nodes that differ in a carrier's width, `epoch_ns` or `time_scale` share a fingerprint

**Status:** mended

**Found by** models that gave one node a stale folder.

**How it showed.** A carrier aired 8 of 603 slots, or a site got no ACK, and nothing named the cause.

**Cause.** The fingerprint lacked those settings.

**Fix.** It now has them, and the sites' fibres, multicast, the policy, sharing, pacing and compression. A node of another epoch or release has other keys, so a fingerprint that comes twice in a row in datagrams that do not open counts as a mismatch, and is explained.

**Test.** `tests/faults/test_fingerprint.py`. `operate.Fingerprint.*` changes each setting of a deployment in turn, and gives the reason for each in which nodes may differ.

**Cost.** Those settings cannot be changed in a rolling restart. Somebody with no key can raise `mismatched_datagrams`, and so its alert.
