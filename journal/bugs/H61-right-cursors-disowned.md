# H61: right cursors are disowned, and a rebooted site stays out

**Status:** mended

**Found by** `ranpool search`, in seed 34036781 of 0.5.0. A model found it on real processes too, as H63, also with no restart of a server, where a MAC had given up over 64 blocks. [L46](L46-cursors-that-are-too-high.md)'s fix brought it in.

**How it showed.** Two servers were drained while the upper node was away. Later the other two restarted, and the site and the upper node rebooted. The upper node raised `cursors_disowned` and the alarm for a loss, and the site never served again.

**Cause.** Old blocks on two intact servers counted as a sign that the cursors were too high. But a server that has left service asks for no confirmation, and so keeps blocks that were delivered long ago. A spool brings such blocks back too.

**Fix.** Only servers in service count, and one of them must have taken part in its last block's ACK in its present life.

**Test.** `faults.site_and_upper_node_reboot_beside_drained_servers_with_old_blocks`, `tests/search/fixed/drained-servers-hold-old-blocks.yaml`, and `custody.CatchingUp.OldCopiesOnRestartedServersDisownNoCursor`.

**Cost.** One byte in each `Held`. A cursor that is too high is believed after a site's reboot if both holders have restarted since their ACK.
